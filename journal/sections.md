# Writing sections

Every laptop of the large fleet downloads the whole log, though it keeps about a twentieth of it. The plan was to give `head` a small *section* for each team, which a laptop polls with one ranged GET.
This entry is about their bytes and their builder. [Format](../docs/format.md#sections) describes the result. Sections gain nothing until a checkout follows them.

## What they cost

`python tools/section_cost.py` builds ten rounds a second, with the benchmark's 64 teams, one shared prefix and its records, in 64 slots. Bytes are exact. The CPU times are from one run on a full host, and varied by up to two times between runs.

| Commits a second | Building, a round | `head`, with no channels and with them | The log | A laptop's entries | Inheriting, once |
|---|---|---|---|---|---|
| 50 | 1.2 ms | 133 and 674 kB | 7.4 kB/s | 0.7 kB/s | 51 ms |
| 50, in the 90 s around a peak of 1,000 | 1.5 ms | 147 and 1,221 kB | 8.9 kB/s | 0.8 kB/s | 44 ms |
| 500 | 3.6 ms | 333 and 2,834 kB | 42 kB/s | 3.2 kB/s | 91 ms |
| 10,000, in rounds of 1,000 | 19 ms | 1,583 and 9,751 kB | 696 kB/s | 37 kB/s | 244 ms |

A prototype with no placement took 0.6 and 2.9 ms. Each poll also brings a header of about 190 bytes.

A store with no channels spends 6 to 10 µs a round on them, as this tool times it. Its `head` has five more bytes before the frames, and an attachment's note has one more. Its polls are the same to the byte.

On the simulation's clock, with one seed, 70 writers made 214 commits a second without channels and 215 with them, while the mean `head` went from 131 to 360 kB. With 560 writers and sections from the start, they cost a tenth:
1,520 fell to 1,362, as `head` went from 0.26 to 1.25 MB. Everyday load with 40 checkouts never had sections.

## Decisions

**No links.** In the plan each entry held the hash of the one before, and a follower held the last such link. Another slot's empty entries would otherwise have verified. Instead, an entry's checksum covers the section's id and its
own round's chain. It is the same 17 bytes, and an entry is then a function of its frame alone. So a checkout can begin to follow from any position, and a new builder can recompute what it inherits.

**Each header has the whole front,** and not only the position and the pace. That adds about 50 bytes to a poll, and gives a follower the combiner and the origin in the type that the rest of the code takes.

**Only a busy log has them.** A lone writer uploads `head` with each commit, perhaps from far away, and 65 empty sections take 190 kB. Nobody gains from a section of a slow log. They begin after ten busy seconds, since
their first round moves the frames, and each follower then downloads the sections once. With no such wait, any two-second peak of the reference fleet would have cost its far link about a second (modelled).

**A second front follows them.** The first layout had only the index there. A reader that began at the index had to rebuild the header from the last frame and the trailer, and one that wanted only the index needed two requests.
With the copy, all from `sections_end` on is an ordinary `head`. A checkout remembers that offset, so only these download sections:

| Who | Why |
|---|---|
| A process that is about to swap, or to mend the mirror | It needs them. A command that finds no combiner in that minute reads `head` twice. |
| A join, and a checkout that last saw none | It does not know the offset. In the cloud, 0.5 MB takes less than a second request would. |
| A reader of all of `head`, just after they grew | It gets the growth. |

**Polls are bounded while there are sections.** We had thought that a poll from an offset could never meet them. But when they grow, the frames move up, and an old offset brings all the growth: 0.55 MB in a peak whose rounds are 0.25 MB.
So a poll asks for twice its recent size and 32 kB. If that is cut short, it reads the front and asks again. Announcing the growth ahead would take a poll's gap, which is as long as the peak.

**Bodies are compressed, and room is one and a half times the need.** With neither, and a quarter spare in all, `head` was 944 kB at 50 commits a second and 5.9 MB at 500, and a laptop's entries were 1.1 and 8.7 kB a second.
These were changed together, and the laptop's gain is the compression's. Sections then move more often in a peak: three former places lost the one that followers knew, so eight are kept.

**A large body is left in its frame only if it is also a quarter of that frame.** By 4 kB alone, a large team's share of a crowd's round would send its laptops to the whole frame, just when their link is full.

**64 slots.** A laptop gets a 64th of the other teams' commits, beside its own 4%. Each slot adds at least 3 kB and 1/65 of the building. More would save a laptop less than its request's headers.

**The label has 96 bytes, before the header.** Eighteen ids of four bytes do not fit in 64, and a follower of the store's own bucket need not ask for them.

**No sum of digests.** A section's sum would let a follower prove that nothing was filtered out. But `apply` would have to sum every record of each channel at one position, which is 30 GB, and so would whoever begins sections again. A commit that is judged
ahead gives only one total for the records that it replaces. And a laptop that keeps part of a slot could not check it. Instead the simulation recomputes each entry by other means, and catches four planted bugs.

## Open

- A check of inherited entries uses the same filter as the builder, so it finds another release's fault, and not this one's. It comes after followers may have believed them.
- A crowd that lasts over ten seconds in a store with channels uploads up to 8 MiB more with each swap.
- After a reset, the recent keys speak only for later rounds.
