# pond-02: overlapping writes of one process land out of order

State: fixed

Found by: the tester `pond`, a model.

Showed: Of 600 concurrent puts on a narrow uplink, one or two landed before an earlier put of the same key. Of 50 gathered
puts of 100 KB to one key, about 20 did so on any link. A `delete_prefix` deleted a put that was gathered after it.

Cause: Each post is an object of its own, and the combiner takes them as it finds them. A large value is uploaded before
its write joins the line, and the combiner puts the write off until it has read that value. `delete_prefix` first read the bucket.

Fix: A database's writes form [one line](../one-line-of-writes.md). Each names the one before it, and the judge enforces that.

Test: `tests/writer/test_line.py` and `tests/writer/test_line_under_faults.py`.

First fix, in 0.4.0, for writes of the same key:

- A write is posted only together with every undecided earlier write of one of its keys, or after their verdicts.
- Values are still uploaded side by side, but their writes join the line in order (`writer/key_order.py`).
- A round that puts a write off also puts off its writer's later ones of those keys, or of any key while its attachment is unread.
- A write with prefixes, or one that is judged ahead, waits for the end of earlier ones that it meets, and later ones wait for its end.
- `delete_prefix` commits at once, unless the local copy or a refusal shows that it needs steps.

In 300 simulated runs of 60 overlapping writes of all these kinds, most with slow requests, lost replies or cancellations, none landed out of order.
Without the last four parts, each of the six that were tried had 12 or more inversions.

Cost: Overlapping writes of one key wait for a verdict. In one simulated run with 50 a second, beside two other writers,
the median went from 0.03 s to 0.16 s, and p99 from 0.11 s to 0.22 s. Also:

- Commits with prefixes or over 2,000 keys take a round each if they share a prefix or a key, other than a counter that they only add to. Once 2,000 wait, all writes do
  ([maple-02](maple-02-commits-that-share-a-counter-take-a-round-each.md)). 2,300 with their own prefixes and one counter went from 2.7 s to 6.3 s.
- Those behind a failing write can take two timeouts to raise ([maple-03](maple-03-timeouts-of-a-line-add-up.md)).
- Writes of any key wait while the combiner reads their process's earlier attachment, and one can time out behind a long upload of its key
  ([maple-04](maple-04-small-writes-wait-for-an-unread-attachment.md)).

Seconds for gathered writes of one key, on real processes, with 30 ms added to each request. Each is one run alone, and one beside two writers.

| Writes | With only the first part | Failed attempt | Now |
|---|---|---|---|
| 2,000 small puts | 1.6, 2.1 | 1.6, 2.0 | 1.6, 2.4 |
| 100 of 20 KB | 0.4, 0.7 | 0.4, 0.6 | 0.3, 0.9 |
| 50 of 100 KB | 0.5, 0.8 | 7.3, 16.7 | 0.5, 0.9 |
| 200, every tenth of 100 KB | 0.6, 0.7 | 4.4, 11.3 | 0.5, 1.3 |
| 50 commits of 100 KB that share a counter | 0.5, 0.9 | 7.1, 17.1 | 0.5, 0.8 |

1,000 gathered deletions of different prefixes went from 1.2 and 1.7 s to 2.5 and 2.2 s, since each is compared with every earlier one.

What that left open: A post overtook one of other keys. By reading, a write of the same key could still pass:

- a call that reads before it commits, such as a transaction, or a `delete_prefix` in steps;
- one that must be sent anew, because its attachment was collected or it proved too costly to share a round;
- one that is interrupted, or ends in doubt, after the later one began;
- a plain addition, if it is one too, and either commit has prefixes or is judged ahead;
- one whose attachment a combiner of 0.3.0 has yet to read.

And the local copy could refuse a write on a condition that an earlier, undecided one would have met.

Failed attempt: On the branch `order-of-one-key`, a write waited for the end of each earlier large value of its keys, before its own
upload. That made a hot key up to 22 times as slow. The seed that failed there showed an older bug, [order-01](order-01-late-grant-ends-an-endless-wait.md).
