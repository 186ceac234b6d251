# Uploads from a busy loop

**Problem.** In a model of the large fleet on twenty machines, near writers waited 1.2 s at the median in a peak of 1,000 commits a second.
Rounds were 0.25 to 0.7 s apart, against 0.08 s before it. The combiner's host used under 4 of its 8 cores.

| Guess | Finding |
|---|---|
| The peak's batch of 10,000 records | Rounds were slow for a second before it landed. |
| [Posts left in the mirror's inbox](bugs/inbox-01-posts-pile-up-in-the-mirror.md) | A real fault, but the listings were as long before the peak. |
| The upload of `head`, which was 300 KB even before the peak | See below. |

An upload goes in slices of 32 KB, and the kernel is told to queue no more, so that a [slow one shows progress](s3-client.md). On loopback
each slice leaves at once. On a link that paces its packets, the next must wait for the event loop, and a busy combiner's turns are long.

We counted the turns of a loop that spends 10 ms on each, for twelve PUTs to the test store. `SO_MAX_PACING_RATE` stood in for a link of 80 MB/s.

| Median turns | 300 KB | 600 KB | 1 MB |
|---|---|---|---|
| In slices, on loopback | 3 | 3 | 6 |
| In slices, paced | 8 | 15 | 20 |
| **Queued whole, paced** | 3 | 4 | 4 |

A body of over 128 KB is now queued whole if the last such upload was accepted, at a rate that would carry this one in under 0.5 s. Queueing
every body would bring back false timeouts on slow links. If a link suddenly slows, one upload may time out, and the next goes in slices.

The peak itself could not be repeated on five cores, so this experiment does not show how much of its delay was the upload's.
