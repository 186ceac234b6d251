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

## What failed, and wrong guesses

- A transaction with right of way cannot follow its line: the writes ahead are held back for it, so each would wait for the other until the claim ran out, and it would then be beaten again.
  Holding its place while its function runs would stall the line, and deadlock a function that writes. So it passes those ahead, and later calls wait for it. The seeded test allows that alone.
- The first version renewed a wait by `Headway`, taking that to count decisions. It needs moving bytes too, so 60 calls in a row timed out in a line that was moving. A line now counts its own moves.
- By reading: one who takes over a stopped loop's write used to send it again after any refusal. In a line, later writes may have landed by then, so a last verdict now stands.

## The cost

A small write waits for earlier large ones of its line ([maple-04](bugs/maple-04-small-writes-wait-for-an-unread-attachment.md),
[inlet-04](bugs/inlet-04-release-waits-for-a-burst.md)), for an import, and for a write that is held back for someone's transaction. `db.line()` avoids that, and each job has its own.
Overlapping calls of several steps, such as reverts, now run one after another. A transaction that is called beside other writes starts up to a round later.
