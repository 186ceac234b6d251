# One line of writes

## The problem

Writes that one process had under way could land in any order ([pond-02](bugs/pond-02-overlapping-writes-out-of-order.md)). It needed no fault: in
`gather(put("data", 400 kB), put("done"))` the marker came first ten times in ten. Release 0.4.0 kept the order only for writes of one key, by comparing
keys and prefixes. That took 217 lines, still left five ways to pass, and caused five more bugs (maple-01 to maple-05). It also held the loop for many
seconds with many prefixes, used memory for each length of a prefix, and kept the writes that gave up in line.

## The rule

The writes that one async database, or one `serve` connection, has under way are decided in the order of their calls. A transaction joins the line when its function returns.

## Options

| Option | Result |
|---|---|
| Wait for the end of the write before | A round for each write. For one hot key, an earlier attempt was up to 22 times as slow. |
| Name the write before, and wait for its *commit*, as writes of a stopped loop did | In a trial, 19 to 170 times slower on three of the five loads below: a conflict sent all later writes again, and each upload waited for the last. |
| Name the write before, and wait for its *last verdict* | Chosen. |

## How it works

- **A link stays true for ever.** An id gets a last verdict only after all that were ahead of it. So a write whose link can no longer be met is posted again under the
  same id with another link. Nothing is withdrawn, and it does not matter which copy the judge sees.
- **A cancellation is no last verdict,** since it waits for nobody. Nor is "too costly" or "collected", after which the write goes again. The last verdicts are listed, so a new one holds the line by default.
- **Some calls try again after a conflict:** a submission, or a commit whose patches were applied ahead. Their followers set `needs_commit`. So does one with other fences or another
  lineage. With the same ones, it is refused too and goes again in its turn, so a whole line passes an unseen rewind together.
- **An abandoned write keeps its place** until it is settled, since those behind it have already passed the step that settles older ones.
- **Room is asked for in the line's order.** Otherwise 2,000 followers could take all of it and wait for one that has none.
- **The waiting room sorts each line,** and does not count a write whose predecessor has not come. A round takes only the first 2,000 proposals or 1 MB, which could all be such writes.
- **A call for one job plans without waiting,** since its preconditions are judged in its turn. Only if it finds nothing to write, or a fault, does it wait for the front and look again.
- **A transaction's function first waits for the earlier calls, holding no place.** Otherwise one that wrote nothing, or raised, would have acted on records from before them.

## Figures

*Before* is the commit before this change, which had already lost `write_ids`. The first table is simulated, in seconds, one run each, beside two other writers and 40 ms from the bucket.
Its first five rows have a bucket with no latency of its own, and the rest the `s3` profile.

| Gathered | Before | After |
|---|---|---|
| 500 puts | 0.19 | 0.19 |
| 200 with `if_absent`, half of which conflict | 0.20 | 0.20 |
| 50 puts of 100 kB | 0.44, and 25 passed the one before | 0.44, and none did |
| 50 transactions of their own keys | 0.25 | 0.25 |
| 50 transactions of one key | 8.6 | 8.6 |
| 10,000 puts | 4.5 | 4.5 |
| 200 submissions | 0.46 | 0.46 |
| 100 submissions of one id | 0.64 | 1.0 |
| 200 commits that each delete a prefix and put one key | 65 | 0.52 |
| 12 commits of the same 2,500 keys | 8.5 | 2.5 |
| 10 deletions of 5,000 records each | 1.6 | 7.4 |
| 64 tasks of 20 puts | 7.3 | 7.3 |
| The same, with one put in 20 given a random deadline within 0.3 s | 9.1 | 10.3 |
| 64 tasks of 10 transactions | 4.7 | 4.7 |

A put among 64 tasks makes 992 calls in place of 1,078, by `cProfile` on the virtual bucket, with built-in functions counted and the lab's own left out.

`bucketlog-lab bench tasks --seconds 5` was run six times in pairs, side by side, on a host with a load of 25 on 32 cores. The medians were 301 commits a second before and 307 after,
in ranges of 269 to 346 and 286 to 320. A commit took 0.80 to 1.20 ms of CPU before, and 3 to 15% less in each pair. In five earlier pairs, run in turn, the load decided the result:
the new code had the lower rate in four (384 and 333 at worst), and used more CPU in three.

All 36 runs of the first seeded test had writes out of order before. It now has five kinds of company, and 60 calls in each run.

## What failed, and wrong guesses

- On a narrow uplink, a slow post whose ring was overwritten lay too far back for the combiner's listings. Now it held up the later posts too, so their writer felt ignored, claimed the role, and
  uploaded all of `head`. Of 60 seeds, 11 uploaded over 2.3 MB for 2 MB of puts, where 5 had. The combiner now lists from the round of the id that a blocked write names, and a writer does not
  count its own upload, or a follower's wait, against the combiner. One seed of the 60 was left. [hang-37](bugs/hang-37-concurrent-puts-on-a-slow-uplink.md) has what replaced that listing.
- With `needs_commit` alone, each of 100 submissions of one id waited for its own conflict. They took 41 s, and some timed out. Now those whose plans the local copy shows to be outdated
  are withdrawn together, and planned again.
- A transaction with right of way cannot follow its line: the writes ahead are held back for it, so each would wait for the other until the claim ran out, and it would then be beaten again.
  Holding its place while its function runs would stall the line, and deadlock a function that writes. So it passes those ahead, and later calls wait for it. The seeded test allows that alone.
- The first version renewed a wait by `Headway`, taking that to count decisions. It needs moving bytes too, so 60 calls in a row timed out in a line that was moving. A line now counts its own moves.
- By reading: one who takes over a stopped loop's write used to send it again after any refusal. In a line, later writes may have landed by then, so a last verdict now stands.

## The cost

A small write waits for earlier large ones of its line ([maple-04](bugs/maple-04-small-writes-wait-for-an-unread-attachment.md),
[inlet-04](bugs/inlet-04-release-waits-for-a-burst.md)), for an import, and for a write that is held back for someone's transaction. `db.line()` avoids that, and each job has its own.
A deletion that proves too costly for its round learns so only in its turn, so several take two rounds each.
Counting its records first would avoid that, but would misjudge a line of commits that replace one large prefix with a small one. That was not tried.
Overlapping calls of several steps, such as reverts, now run one after another. A transaction that is called beside other writes starts up to a round later.
