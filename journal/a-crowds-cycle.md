# Where a crowd's time goes

## The problem

On twenty machines with CPU to spare, 1,400 near writers saved 3,270 commits a second, and 3,725 with a mirror. The targets were 4,500 and 6,000.
Each writer waits for one commit before its next, and 4% are refused. So those need a mean wait of 0.30 and 0.22 s, and it was about 0.39.

Traces gave four suspects. The combiner spent 30 to 45 ms between swaps. `head` had grown to 550 kB, and 14% of polls began past its end.
Writers used half of the bucket's reads. And a copy to the mirror took 53 ms.

**Only the third gave a gain, of about 5%, so both targets are still missed.** No change here has been timed on separate machines. There were two stand-ins,
on three cores of a busy virtual machine, at about d88d90ca:

- **Virtual time, with CPU charged.** The product runs with 280 writers, each counted as five, 5 ms from the bucket. A process is paused for
  what its work would cost, by figures set from the profiles: 104 µs a commit, 4 ms a round, 0.3 ms a read of the inbox, 5 µs a listed key and 1 ms any other request.
  Nothing is refused, though a burst repeats 3.5% of its commits. Rates are over 5 s, for three seeds. It is a sixth too quick, and its combiner uses 0.6 of a core where the real one used 0.75.
- **One real combiner** on the test store, to which two processes post 5,000 commits a second for 9 s. Its CPU is nearly twice as quick as those machines'.

## The account

| Mean ms in virtual time | Until heard | Waiting for a round | Building and storing it | Copy | Look | Commits a second |
|---|---|---|---|---|---|---|
| Before | 132 | 80 | 70 | | 77 | 3,815, 3,930, 3,830 |
| **Now** | 133 | 79 | 71 | | 59 | 4,070, 4,035, 4,115 |
| Now, if all CPU were free | 125 | 61 | 45 | | 63 | 4,570, 4,955, 4,696 |
| With a mirror, before | 68 | 73 | 81 | 58 | 33 | 4,704, 4,250, 4,397 |
| **Now** | 70 | 69 | 80 | 57 | 23 | 4,777, 4,643, 4,584 |
| Now, if all CPU were free | 61 | 52 | 45 | 56 | 20 | 6,016, 5,986, 5,771 |

So after refusals, the targets are about what this protocol gives with a combiner that takes no time. A commit waits for five requests in a row: a post,
a listing, a GET if it was carried, a swap and a poll.

## Looks

A machine's 14 writers move in step, and nearly all travel in one post. Only its carrier looks for the verdicts, and it did so every 117 ms, like a laptop.

| Rates over 6 s | Commits a second | Reads of `head` a second |
|---|---|---|
| Before | 3,789, 3,988, 3,792 | 2,480 |
| Everyone's gap shrinks with the share of posts that is not carried | 4,078, 4,062, 4,082 | 3,490 |
| **A carrier's is divided by the square root of the posts that it sent** | 4,088, 4,041, 4,122 | 2,770 |
| That, and everyone's shrinks by the root of that share | 4,147, 4,164, 4,097 | 3,340 |

The last gains 1% for 570 reads, which a fleet with many followers does not have. An earlier first look by a carrier gained nothing.

A carrier keeps the old pace while its host is short of cores or its polls are failing. A calm log has no carriers, so it is unchanged.

| Other loads | Before | After |
|---|---|---|
| The near burst, all saved, s | 2.65, 2.78, 2.87 | 2.57, 2.57, 2.60 |
| No machine is shared, one seed | 3,577 a second | The same run |
| Each writer counted as 25, for 7,000: reads of `head` a second | 3,125, 3,070, 3,125 | 3,170, 3,410, 3,150 |
| Its throttled requests | 479, 292, 244 | 478, 417, 246 |
| 1,400 simulated writers, one seed, over 3 s: the look; median wait; rate | 81 ms; 0.374 s; 3,833 | 60 ms; 0.354 s; 3,835 |

The last row's second run made 8.0 rounds a second against 9.3, and shows no gain in the rate.

A full host was 140 real writers on three cores, each counted as ten, in `sustained --all-near --seconds 10`. In turn, it made 182, 213, 245, 258, 202 and 282 a second before,
and 108, 250, 229, 275, 277 and 229 after. In the first three runs, of 182, 108 and 213, the cores were full but the members got a fifth less CPU. We suspect other programs, and did not confirm it.

## What gained too little

| Idea | By itself | Verdict |
|---|---|---|
| Judge small proposals as they arrive, while the last swap is under way ([patch](judging-on-arrival.patch), timed but not tested) | The real combiner's gap was 11.2 and 10.6 ms against 17.1, 15.1 and 15.5, for up to a tenth more CPU. A third run fell behind, and gave 23. With such costs, virtual time gave 4,113, 4,190 and 4,174, or 4,628, 4,752 and 4,703 with a mirror. | 2% is not worth verdicts that rest on a round which may fail |
| Send the next swap before handling the replies that are ready | 3,880, 4,004, 3,943 | Worse: their posts then wait for a whole round |
| Handle them first even if the combiner has no write of its own | 4,025, 4,064, 4,051 against 3,927, 3,976, 4,035. With a mirror it lost 4%. | Not taken |
| Keep 0.9 s of rounds in `head`, not 1.7 | 4,005, 4,062, 4,047. Twice as many polls began past the end. | No gain, though the model charges only for the transfer, and not for hashing. A full host's followers are often over a second behind. |
| Guess when the origin has moved | Not built. By the row above, such polls cost about 4 ms a commit. | A guess that is too early downloads most of `head` |
| Give the kernel a whole swap at once on a quick link ([patch](whole-swaps-to-the-kernel.patch)) | The real copy took 33, 36 and 30 ms, against 34, 35 and 34 | No gain |
| Half as many listings again; four shards, listed twice as often | Heard 6 ms sooner; no sooner. The rate did not move. | Not taken |
| One pass over a listing's keys; a quicker Bloom filter | 1.28 µs a key against 1.33; 0.35 ms a round | Not taken |
| **Check a carried post's envelope once, not three times** | 4.7 µs to decode one, against 7.1 | Taken |

*Wrong guess:* that the copy stalled while the loop built the next round. In the traces it lasts about 35 ms, or until just after that round is built,
whichever is later. So it is stored in time, and only its reply is read late.

## The burst

On separate machines half of the writers had ended after 2.2 s, and the last after 3.4. Each of the last ten had been refused, and so made five to seven commits in a row.
None of their waits was over 0.81 s. So there is no stall to remove, and the burst shortens only as the mean wait does.
