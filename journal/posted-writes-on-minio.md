# Posted writes on MinIO

**Problem.** On a quiet host of 32 cores, twenty writers on MinIO made 230 to 239 commits a second at 0.2.3, and 195 to 213 at 259b8549.
The median write went from 94 to 130 ms.

Each run below has MinIO on loopback, and writers with a cache each that commit three records and a counter for 10 s without a pause.
The counter is checked. All share five cores of a busy host, and the versions ran in turn.

## The causes

We traced every request, and switched the suspects off one by one.

| Suspect | Finding |
|---|---|
| **The first look allowed 35 ms for a spare** | All of the loss with 20 writers. That is half a PUT on S3, but a round takes 10 to 15 ms here, so the verdict lay waiting. Removed. |
| **A writer read the anchor with every round that it saw** | Waste, unless that round has its verdict or it may swap. Removed. |
| [A round is shown only once it owns its spare](showing-only-saved-rounds.md) | One more GET for each poll that brings a round. It stays. |
| Deleting posts | No difference: 407 and 440 a second with 64 writers, and 418 and 416 without it |
| Listings that look further back | A wrong guess. They had 28 names, where 0.2.3's had 60. |

| Commits a second, with MinIO's data in memory | 20 writers | Median, ms | 64 writers | Requests for each commit |
|---|---|---|---|---|
| 0.2.3 | 275, 299, 293 | 93 | 454, 445, 415 | 2.4 |
| 2206d5e7 | 236, 252, 249 | 129 | 368, 400, 373 | 4.9 |
| With the earlier look | | | 423, 427, 411 | 4.6 |
| **And fewer reads of the anchor** (d88d90ca) | 316, 319, 280 | 94 | 449, 403, 415 | 3.8 |
| The same, unsafely showing rounds without their spares | | | 444, 457, 432 | 2.5 |

The earlier look costs nothing on a slow server. At S3's latency, 8, 20 and 64 simulated writers in a store that waits sent 14.2, 12.6
and 10.3 requests for each write, and now send 13.7, 12.5 and 9.0. Keeping the allowance for crowds alone gave 13.5, 12.7 and 9.0.

## The price of safety

The check of spares costs 64 writers about 5% above, where a core was idle. It costs far more if the server is short of CPU or disk, since
slow rounds mean more looks, and each now takes two requests. These runs had the data on a shared disk.

| Commits a second | Writers | 0.2.3 | 2206d5e7 | With both changes |
|---|---|---|---|---|
| A load average of about 45 | 20 | 246, 228 | | 230, 174 |
| | 64 | 402, 99 | | 320 |
| Of about 120, with no idle core | 20 | 115, 111, 105 | 94, 108, 110 | 100, 89, 94 |
| | 64 | 240, 85, 164 | 125, 83, 48 | 83, 88, 116 |

So on a full host this release is about 15% slower than 0.2.3 with 20 writers, and about 40% with 64, within much noise. There the earlier look
gains nothing, and may lose a little. We did not switch the check off in those runs.

A look could apply every round but the newest, which needs no check. We did not build that: it needs a copy that is knowingly behind the `head`
that was read, and every rule about freshness would have to allow for it.
