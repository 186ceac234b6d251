# From an empty disk to a saved commit

[Records on demand](records-on-demand.md) spare a runner the download. This entry is about the rest: the requests and imports around it,
and what such a runner owes the fleet. [Older figures](older-figures.md#cold-starts) has the figures.

## The chain

A trace of a join to a store of one record showed six requests in a row before the manifest: `head`'s header, the traits, a listing that confirms their absence,
two probes, and all of `head`. Imports took 150 ms before the first.

Each row is one commit against its parent, in turn: join and read a record, in seconds. They are medians of 15 near and 3 at 200 ms, on four cores of a host
with a load of about 60. The first is a full join of a tiny store, and the others are on demand, in a million records.

| Change | Near | At 200 ms |
|---|---|---|
| One read of `head`, beside the traits and their listing; both probes at once, beside the restore | 0.72 to 0.47 | 2.46 to 1.45 |
| The first requests leave before most imports; a client with no reply after 0.1 s dials 16 connections | 0.56 to 0.55 | 2.13 to 1.88 |
| A blocking `open` takes over the loop and client of a join that has just ended | 0.55 to 0.54 | 1.98 to 1.79 |

*A wrong guess:* I expected 60 ms from overlapping the imports, and a trace did show the listing end just as they did. Beside the bucket, the medians show no clear gain.

| Not done | Why |
|---|---|
| Leave the probes to the first write | By arithmetic it saves a reader 60 ms. But `join` promises to refuse a server that ignores conditions. So only the copy's last step waits for them. |
| Trust traits that were read before `head` | A store created between the two would get unencrypted writes for ever. One more GET confirms their absence, beside the probes. |
| Fewer fsyncs | A join's 16 took 6 ms in all here. |
| `gc.freeze()` to shorten a program's exit | A library must not stop its user's files from being flushed. |
| Load less for a job | A runner spends 90 ms importing all that it may need, so that `pip install` cannot mix two releases in it. |

A runner's last job also no longer puts its slot back in line, and its first read of `head` serves its first write. That is two requests fewer in a row, which I did not time apart.

## What is left

A read now takes five steps in a row: `head` beside the listing, the manifest beside the probes, and a table's root, page and block. The first two wait for a listing and a PUT, which take 60 ms
where a GET takes 25. The last three wait for the slowest of up to seven tables. In a trace of 0.49 s, Python and the libraries took 100 ms before the first request, the join 180, the read 120 and the exit most of the rest.
A write adds its swap and its spare, at 60 ms each.

So **0.35 s and 0.5 s are out of reach** while `join` probes and a write stores a spare. The benchmark's floor of 0.115 s allows for neither, nor for imports. The times also follow the host: the same read took 0.28 s of CPU
at a load of 40, and 0.43 s at 120. One near write in five took 1.7 s in two early runs, and none of 18 in later ones. I did not find out why.

600 runners are bound by the bucket's reads, at about 26 each. Four cores cannot start that many, so `tools/cold_herd.py` runs them in the simulation, whose bucket allows a second's burst and has no traits to read.
They are quick, but others' polls are throttled meanwhile. Fewer layers, or filters in the index pages, would cut the reads. Neither was tried.

## A second trace

This store has 4 million large records under five layers, made by `bucketlog-lab bench cold-start --records 4000000 --large-records`. A script that joins, opens and reads
was timed at 70ed7343, on three AMD EPYC cores of a host with a load of 40 to 80. The times are medians of 61, in ms, at the `s3` profile.

| Step | Time | What bounds it |
|---|---|---|
| Python, and the imports before the first request | 113 | `import asyncio, msgspec` alone took 90. |
| The join | 185 | A listing, and then the slower of two probes: about 135 by the profile. Its 16 fsyncs take 7. |
| `open` | 11 | It imports the writer. |
| The read | 140 | Three GETs in a row, in the slowest of six tables. One table would take about 85. |
| Closing, and Python's exit | 83 | The exit is mostly collections. It took 29 with only those two libraries. |
| In all | 521 | The bounds add up to about 340, with no code of ours and no layer. |

**One step could go.** Each layer holds the upkeep lease's record, so after the manifest a join asked each for 280 bytes. A manifest listed its
[live records](../docs/format.md#live-records) apart only once the layers had 128 KiB of them. It now does as soon as they have any, which makes each layer's maker
write them once more. The two ways of joining ran in turn on one store:

| Median, and worst, in seconds | Runs | From each layer | From the manifest | Target |
|---|---|---|---|---|
| Join and read | 61 | 0.546, 0.661 | 0.521, 0.648 | 0.35 |
| At 200 ms | 7 | 1.93, 1.97 | 1.75, 1.81 | 1.7 |
| Join and write | 21 | 0.741, 0.923 | 0.746, 0.896 | 0.5 |
| At 200 ms | 5 | 2.46, 2.63 | 2.27, 2.42 | 2.5 |
| `join`, then `put` | 15 | 0.819, 0.999 | 0.854, 0.941 | 0.8 |
| A read's requests | | 33 | 28 | |

So it saves a round trip and a request for each layer. **Beside the bucket it shows no clear gain,** since the probes take as long. The rows of `join` and a write in Python
also had the first change below. A write adds a swap and a spare to the read, which makes its bounds about 470.
Two commands pay for Python and the imports twice, at 150 each, and for no exit.

| Tried, or passed over | Result |
|---|---|
| [Import the API and the writer during the probes](imports-beside-the-probes.patch) | `open` fell from 12 ms to 3, but the join grew by 4, in 82 runs at fixed latencies. I had believed a gain of 17 from 21 runs, and took it out again. |
| No garbage collection during the imports | They fell from 188 ms to 159, and the time from there to the exit grew from 77 to 112. The work is only put off. |
| `gc.freeze()` | The exit fell from 77 ms to 13. It is still no library's to call, for the reason above. |
| Fewer modules | A read calls nothing in 86 of ours. Each costs about 0.5 ms with its share of the exit, and they have dozens of importers. Not built. |
| Store the usual traits too, so that no listing must confirm their absence | By arithmetic 35 ms for the command, and less in Python, whose imports fill that time. But a copy takes its origin's encryption only while it has no traits. Not built. |
| Fetch a page together with its blocks | One GET fewer in a row, for 64 times the bytes at each key of a large store. Not built. |
| Roots in the manifest | One GET fewer in a row, but about 5 MB for each join at 400 million records. Not built. |

## What a runner leaves to others

| Work | Rule | Passed over |
|---|---|---|
| Combining | It states its distance as twice the true one and 35 ms more, since it fetches before it swaps. So a full writer takes over by the existing rule for nearer ones, and a far full one does not. | A flag in `head`, which would need a second rule. |
| Snapshots and collection | It waits 80 s, and makes a layer before a base. As it exits it does only what is overdue, and no large base. | Thresholds twice as high, which need no process to last. A follower still took a merge of 18 MB from two full checkouts, and erasure came later. |
| A base | Folded 64 MiB at a time from the bucket, and checked against the digest before its manifest is sent. | A whole scratch copy, which a rewind does use. It needs disk for the store twice. |
| Pruning a large ledger | Only an hour late, and after a minute as a runner. | |
| The census | The last runner on a machine says so as it exits. Its marker would outlive it by up to ten minutes. | Shorter markers, which cost more writes. |

*A wrong guess:* a layer first, always. A `keep_up` each hour then never reached the base. The existing tests showed that, when I ran them with every join on demand.
Their other failures were refusals, counts of requests, a full copy's files and memory, and races in the tests.
