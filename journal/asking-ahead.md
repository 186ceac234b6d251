# Asking for the spare beside the poll

## The problem

A writer that posts learns of its round from a poll. It then spent another trip on the round's spare and the anchor, and did not poll meanwhile.
In a simulated `everyday` of 100 checkouts, the slowest 2% of saves were all far writers', and 0.46 to 0.57 s of each came after the swap.

## The argument

It was written before the code, and its second point has since been [replaced](#the-anchor-is-no-longer-read-early). A round is confirmed by three facts, and each must survive being asked for early.

1. **The round owns its spare.** The name comes from the round before, so a writer can ask for it before it has seen the round. The name is create-only, and the bytes hold
   the round's chain. So it does not matter which reply comes first. An end mark or a rival under that name lacks the chain, and a 404 says nothing. Each leads to the full check.
2. **No rival lacks its spare.** Until now the anchor was read after the round was seen. What that gave is this: *the read sees every `raise_anchor` that returned before the round entered `head`.*
   Every caller relies on that alone. Now `raise_anchor` returns only 1 s after the anchor covers its round, and a read counts only if it was sent under 0.8 s before the round was seen.
   A raise that returned before the swap was stored over 1 s before the round was seen, and so before the read was sent. The statement is unchanged, whoever raises it.
3. **No recovery can have missed the spare.** The spare must be seen within 2 s of a moment at or after which `head` held the round. One such moment is the sending of a request that showed the round in `head`.
   A poll of the mirror is none. Another is the start of a write that the round decides, since the round did not exist before its id did. That is the maker's own reasoning about its swap.

Both limits are measured by the writer, when it has all the replies, on whichever of its clocks has moved further. So a pause can only send it to the full check. A pause of whoever raises the anchor only lengthens the wait.
A successor is proof as before: its maker secured the round, and then swapped a `head` that held it.

Three things did not fit at once.

- **A move's pause.** Whoever builds on a move's round raises the anchor too, and waiting there made a loaded move's slowest write 6.3 s, past its limit of 5. That wait is needless. The move has already raised the anchor
  past any earlier stay, and waited, and the heads since then name another home. Nor can anyone post to a `head` from before an upgrade. So only a recovery's round waits.
- **"It was not saved."** A maker that finds the anchor ahead of its round says so in its stop notice, and a recovery then passes over that spare. But a poster may have read the anchor just before a raise
  that has not returned yet, and have reported the round. So the maker now says that only of a round with no other process's commit. Otherwise it keeps the spare, and `recover` refuses to drop it unasked.
- **A deleted anchor is no raise.** If the prefix is emptied, and an old `head` put back and written to, all within 0.8 s of a poster's read, that poster does not notice. The maker still does.
  Guarantees lists it with the anchor that is put back. Where the server may swap twice, so that a stale swap could make `head` again by itself, nobody asks ahead.

`tools/confirmation_model.py` tries every order of requests for two makers, a poster, a recovery and a collection, with up to three new rounds and two faults of `head`, though not all at once.
The rule holds in five settings, with 640,000 states. Four weakenings each fail: no wait after a raise, no anchor, no spare, and a mirror's poll taken for a read of `head`.
It leaves out moves, stop notices, damaged objects, rounds after a recovery, and a recovery from a checkout that is ahead of the spares.

## Options

| Option | Verdict |
|---|---|
| Read the anchor early, and wait after each raise | Chosen. A collection and a move take 1 s longer, and a recovery up to 2 s. |
| The maker reads the anchor beside its swap, and its spare vouches for both | Unsafe. It may pause between that read and its swap, through a collection and a put-back, and a poster cannot tell. |
| The maker reads the anchor between its swap and its spare | Safe with no clock, but it adds a GET's 25 ms to each round. Not built. |
| The combiner adds an empty round as proof | By arithmetic 60 ms slower for a far writer, for two more PUTs. Not built. |
| Name spares by the round's number alone | It would help when another round comes just before a write's own, and it changes end marks and recovery. Not built: a look beside the post got most of that. |

## What each change gains

All figures are the product's code in virtual time, at S3's latency. Each row adds one change to the one above. This is `everyday` with 100 checkouts, for 180 s, in three seeds unless marked.

| | Saved p50, s | p99, s | Far writers' p50, s | Checks a second |
|---|---|---|---|---|
| Before | 0.28 to 0.29 | 0.79 to 0.86 | 0.61 to 0.67 | 9 |
| Overlap the reads of the spare, once the round is seen (one seed) | 0.26 | 0.80 | 0.58 | 13 |
| Ask beside each look | 0.25 to 0.26 | 0.63 to 0.65 | 0.53 to 0.55 | 24 |
| Ask again at each new round, and mend the late timer (below) | 0.25 to 0.26 | 0.61 to 0.62 | 0.51 | 32 |
| A far writer looks as it posts, and then three times a trip | 0.24 to 0.25 | 0.56 to 0.62 | 0.46 to 0.47 | 32 |
| **Near writers that share a machine's check do not ask ahead** | 0.25 to 0.26 | 0.60 to 0.64 | 0.47 to 0.48 | 19 |

The aim was 0.27 and 0.58 s, so the p99 misses by about 0.03. The slowest saves are still far writers': another round came just before their own, or their post was heard late.
The ten more GETs a second would cost about $11 a month.

**A wrong guess:** a far writer's first look came too soon to see a spare, so it was moved later. That gained nothing. A trace showed the opposite: the round *before* the write's own gives the spare's name, and was learnt too late.

**The late timer.** A writer looks less often if its timers fire late, as on a full host. The time taken to confirm a round passed for that, so after one slow check it looked every 0.2 to 0.4 s.

### The next round as proof

This is `sustained`, with 1,400 writers, all near, in one seed. The last four rows have the late timer mended, which had been slowing the crowd's looks.

| Who waits for the next round | Commits a second | Saved p50; p99, s | GETs a second | Of which checks |
|---|---|---|---|---|
| Nobody, before | 3,648 | 0.38; 0.65 | 5,542 | 2,338 |
| Everyone, looking after 0.14 s | 2,807 | 0.51; 0.75 | 3,903 | 63 |
| Nobody | 3,274 | 0.39; 0.72 | 6,664 | 3,073 |
| Those alone on their machines, after 0.14 s | 3,423 | 0.41; 0.63 | 4,724 | 956 |
| The same after 0.05 s, while the others overlap their reads | 3,582 | 0.38; 0.59 | 5,771 | 980 |
| **The same after 0.1 s** | 3,659 | 0.37; 0.56 | 5,234 | 1,024 |

A successor comes 70 ms after the spare, so it pays only where reads are scarce: for a lone writer in a crowd, in a large fleet, or while polls are refused. A deputy never waits for one, since it must be free to take over.
Such a crowd takes longer to post again, so the combiner now counts it over three rounds, not two.

With all the changes, `sustained` went from 3,544 to 3,669 commits a second, and `burst` from 2.75 to 2.54 s, in one seed each.
With 55 commits a second from 100 writers at a large fleet's pace, a commit's reads of `head`, the spare and the anchor fell from 4.8 to 3.8, and its median wait rose from 0.30 to 0.37 s.

**A process posts nothing while it waits.** In the virtual large fleet, four processes make most commits, and letting them wait raised the cloud's visible p99 from 0.51 to 0.87 s.
So only a process with one write under way waits for a successor. That model therefore shows no saving of reads.

### An anchor that always answers 503

MinIO does that if it has rotted, and waiting out four refusals cost 0.6 s a round. Now a process that could not read it does not wait the next time. And a check ends at a successor, without searching the segments.

## The mirror

**A round is copied beside its spare,** unless the server may swap twice. So a copy no longer confirms its last round. In `sustained` with a mirror, visible p50 and p99 went from 0.34 and 0.61 s to 0.27 and 0.57,
and the rate from 4,524 to 4,498, with the other changes above. In `everyday` they went from 0.25 and 0.50 to 0.53 s, to 0.20 and 0.44, and the store's bucket got 15 more GETs a second.
Whoever mends the mirror still confirms the round first, since the writers of an older format take a copy as proof.

**A mirror made peaks worse** for far laptops, and lost trust was blamed. It was only the symptom. Sixteen simulated laptops shared a link at 37.5 kB a second each, with a log of 18 kB a second and a peak of 2,600 commits.

| | Visible p99 of the peak's commits, s |
|---|---|
| No mirror | 21.7 |
| With one | 43.5 |
| A poll of the mirror that is given up makes the next poll glance at the header | 30.0 |
| It also counts as a large reply, so no poll overlaps the next | 23.6 |

A poll of the mirror is given up after about a second, and nothing noted that it had been large. So the next poll, of `head`, asked from an offset that was a second old, and spent 13 s on 366 kB that were of no use.
And since the mirror's replies had all been small, up to three such polls overlapped. In a second seed the last row is 24.8 s, as is no mirror. The link is what is left. A machine on a full link now also skips its turns to check the mirror, each of which can download all of `head` twice.
And a trial of the mirror gives up a reply after 2.5 s, when it could no longer be trusted.

## What the whole suite showed afterwards

Four tests with fixed seeds failed, so each was run on more seeds, before and after this day's changes. All are in virtual time.

| | At 35b43233 | Then | The cause, and the change | Now |
|---|---|---|---|---|
| The deputy's first round lacks a writer, or is late | 0 of 48 | 8 | That writer was still waiting for a successor. Where there is a deputy, it now waits 0.1 s less. | 1 |
| Requests for each of 200 writers that start together, median of 24 | 25.9 | 31.1 | They asked ahead of a new combiner, which had counted nobody. They now wait for its count. | 28.5 |
| A far command with 1.8 s misses a dead combiner's place | 2 of 48 | 3 | It stored that combiner's spare, and then waited a trip for the check of erasures. The check now runs beside its swap. | 0 |
| A far writer beside near commands waits over 3 s | 7 of 48 | 10 | Their rings overwrote its own, and it rang only once a second. With no combiner, it now rings again whenever a round has passed it by. | 2 |

That last change moved a fifth test's one seed from 1.70 s to 2.15, past its limit of 2. Of 40 seeds, 5 had missed that limit at 35b43233, and 3 do now. So it now judges sixteen seeds.


## The anchor is no longer read early

The early read could [confirm a rival](bugs/fir-06-early-read-before-an-emptied-prefix.md) in a prefix that had been emptied since. No wait can mend that, since whoever deletes does not wait.
The rule is now that **the anchor is read after the round has entered `head`**, by the writer or by whoever stores the spare. A proposal may say `anchor_first`. Its round's maker then checks the anchor before it stores the spare,
as everyone else always does, and that writer needs only the spare.

These are means of eight seeds of `everyday` with 100 checkouts, for 180 s, in virtual time.

| Who asks for the anchor first | Saved p50; p99, s | Visible p50; p99, s |
|---|---|---|
| (The early read, which is unsafe) | 0.255; 0.599 | 0.221; 0.477 |
| Nobody, so a far writer makes another trip | 0.261; 0.701 | 0.221; 0.495 |
| Every far writer in a calm log | 0.269; 0.624 | 0.223; 0.505 |
| **A far writer, unless the log is busy** | 0.261; 0.653 | 0.220; 0.478 |

In a peak the maker's GET delays the next round too, so asking there trades the main figure for the wait for "saved". The last row was measured with a crowd of 6 as busy, and the code uses its existing limit of 8.
Asking a far combiner only moves the trip, and ten writers on slow links missed their bound by 4 s, so only a near one is asked.
An answer from the combiner would also do, but it takes a PUT after the spare, which by arithmetic is twice the GET's cost. It was not built.

*A wrong guess:* that the wait after a raise could then go. The model broke at once. A writer sees a round that has no spare yet, and reads the anchor. `head` is put back, the log goes on without that round, a collection deletes the
new spare, and the first maker wakes and stores its own. The full check had always had that gap. Only an erasure's wait of 4 s, which goes by dates and has another purpose, kept it from mattering.
So a collection now waits 2.5 s between its raise and its deletions, by which time that writer must read `head` again. Moves and recoveries no longer wait.
The model now also empties the prefix. The rule holds in nine settings, with 790,000 states, and five weakenings each fail.

A review found that the model had never had two faults beside a collection. With them, a spare must not vouch for a read of any age: see [yew-02](bugs/yew-02-late-spare-old-anchor.md). It now has that setting too.
