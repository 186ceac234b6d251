# What a waking laptop downloads

## The problem

A laptop that was away when a base was made downloaded all that it keeps again. So did every laptop, awake or not, once the history had passed its base.

Measuring that showed a third cost, which no plan had. Before it replaces its copy, a checkout proves that its position is in the log. It read the whole segment
with the next round, to compare 16 bytes. That was 6.9 of the 7.8 MB that a laptop fetched with no new base, and a large store's old segments reach 64 MB.
Our first guess was the log after the snapshot, and reading that by range changed nothing.

## Measured

In virtual time. The laptop keeps 27 MB under two prefixes, and about 5% of the changes are to those. It misses 20 or 24 layers, or about 10 MB of log. Bytes are of bodies.

| It missed | Before | Passing the base | With stamps too |
|---|---|---|---|
| 20 layers | 7.8 MB, 28 requests | The same | 0.88 MB, 28 requests |
| 24 layers and a base | 34.2 MB, 39 requests | 8.3 MB, 46 requests | 1.36 MB, 46 requests |
| Nothing, but the history passed its base | 26.9 MB, 24 requests | | 0.01 MB, 3 requests, by folding |
| An erasure of all history, while it slept | 27.0 MB, 23 requests | The same | The same: no layer or log is left to go by |

A night is far more log than that. The bytes then grow with the kept keys that changed, once for each layer that has them. The requests follow the number of layers and prefixes.

**Three thousand together** (modelled from those figures) make 138,000 reads after a new base, and 84,000 without one. That is 25 s of the whole read limit, or 86 s of the 1,600 a second that polls leave.
If they wake within less than that, the bucket throttles them, and they [give way](storms.md#three-thousand-laptops-wake). The far site's thousand fill its link for 36 s, in place of 15 minutes.

## Passing a base

The index keeps the layered snapshot before each of the two newest bases. The laptop lays on that snapshot's layers, sorts the kept changes of the log from there to the base into a run, and goes on
with the newest layers. If that log outweighs what it keeps, or anything on the way is lost, it starts again from the newest snapshot. So does a runner that keeps nothing.

We rejected starting the first layer after a base at the snapshot before it. That needs no log, but the layer would name keys that were deleted before the base, and so outlive their erasure.

## Stamps

| Option | Verdict |
|---|---|
| Read the segment from the laptop's position on | Its last chain still vouches, but it saves only half. |
| Read only the next frame | Nothing would tie the bytes to the segment that `head` lists. After a rollback, another object can hold a frame that follows the same position. |
| **Eight bytes for each round, in the outline's object: a hash of the segment's key and the chain before the round** | One small read proves it. Anything else sends the checkout to the segment, so a stamp never declares divergence. |

Full checkouts gain as much. A crowd's large merges had no outline, and now get one with only stamps, for one more PUT.

## Erasing by a fold

The laptop moves to a listed snapshot, and copies the kept records into parts of its own. The usual purge then deletes the older tables, pieces and rounds.
Its `folded_round` becomes that snapshot's base, and not its own position, since what it fetches later may hold values that were deleted in between.

Starting again every two weeks also replaced any run that had been made wrongly. Now only `verify` finds one.

## A lease for layers

A base of 30 GB holds the lease for upkeep for about five minutes, so layers have their own. That made three rare things usual.

- **The layers made meanwhile pushed the one before the base out of the index,** and with it the way past. They are now marked provisional, and the newest that is not stays.
  Letting the base put it back would break the floor rule.
- **The base drops those later layers, so followers stand ahead of the newest snapshot.** They would have downloaded everything. They now wait for the next layer, which is due at once.
- **Bystanders wait up to five minutes for a lease's holder,** and did not look at the index meanwhile. They now do, as the log grows.
