# A recovery takes no used place

## The problem

Until 0.4.0, `recover --to` took a backup, a copy or a place that the store had left. Such a place holds the store's past: an older
encryption, and values that have been erased since. So the recovery had to work out what to delete and which setting was the newer, from
evidence that the disaster had often destroyed. operator-04, rescue-03, closing-04, tarn-02, nutmeg-06 and quince-04 were all of this kind, and
three of them were still open. The entry of closing-04 shows why no patch could end it: with no trace of an erasure left, the bytes are the same as if there had been none.

## The options

| Option | Result |
|---|---|
| Read more evidence: trails, kept heads, the dates of `traits` | What 0.3.0 and 0.4.0 did. Each step left a case with no evidence. |
| Always delete the place's old objects | It destroys what may be the last copy of some commits, during a disaster. |
| **Take only an empty prefix** | Chosen. A recovery borrowed nothing from its target anyway, so it uploads the same snapshot. Jobs' output must now be copied too. |

## What is not a used place

- **The store's own place.** That is a recovery in place, and is how a reopened former place gets closed.
- **Where the store was going.** A forwarding address says so. If that was lost with `head`, the end mark does. Without this second proof the
  advice went in a circle: a third prefix was refused because the move had closed the old place first, and the move's target because it looked like a backup.
- **A recovery's own reservation.** It had the same bytes as that of a first backup, whose objects may hold erased values. It now has its own, and backups refuse it.

The check comes before the survey. A survey advances the checkout, so a place that was refused afterwards could have passed on a rehearsal's commits.

## Encryption

The old code ranked settings: that of a place which had lost its `head`, and otherwise the stronger. Now every setting that the recovery finds must agree,
or a person chooses with `--sse`. Only one order is known for sure: a checkout's note is older than the object from which it was made. A missing `traits` object is no setting,
since it may have been lost.

A backup did not notice a change from one KMS key to another, since S3 names the key in a second header. It now compares that too.

## What converting the tests found

152 tests failed at first, nearly all because they recovered onto a backup. Moving them to an empty prefix showed three bugs:

- An interrupted move back to a former place, finished by `recover`, kept a value that was erased as the move ran. The recovery looked for a kept `head` that the move had pruned.
- If a listing of `output/` garbled a name, and the listing of that job's folder did not, the object counted as listed and was never copied. `backup` and `move` shared that code.
- `--output-from` compared only commit numbers. So a backup of another history, which a recovery onto it would have refused, was passed over in silence. Its `head` is now judged like any other.
  It still gives no commits, since it may be a rehearsal's. The cost is that a checkout which joined after the backup needs `--discard` if the store is lost whole.
