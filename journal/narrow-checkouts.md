# Following sections

Every laptop of the large fleet downloaded the whole log, 17 kB a second, though it keeps a twentieth of it. [Sections](sections.md) gave each channel a part of `head`. This entry is about the checkout that follows them.

## Thin rounds lie on top of the copy

The plan put thin rounds into the copy's own tail, so that the copy had one position. Some sixty places read that tail, or take the copy's position for a whole one: writers, leases, the runner's board, recovery.
Each would have had to be checked, and one that was missed would have misread an absence.

Instead the copy never holds a thin round. It stays an ordinary copy on demand that is behind, which all of those places already allow for. Thin rounds go in a second file, and only a call that says `may_be_thin` is given them.

| The trap | Why it cannot happen |
|---|---|
| A write's id is taken for undecided in a thin round | A writer reads only frames and answers, and no thin round is either. |
| Another process reads or judges outside the channel | It gets the copy, and finds that stale, as if it owed a write. Each thin round also records its sections, for the reads that do ask. |
| A lease's holder loses sight of its grant | It polls for itself. `wide.lock` only spares it from chasing its neighbours' thin rounds. |
| `--fetch-only`, a clone or a recovery meets a thin round | They use the copy. |

Two rules join the files. No read is given the copy while thin rounds are ahead of it. And before the copy passes them, their position must be shown to be in the log, or the checkout has diverged.

A narrow copy moves to a newer snapshot every 8,192 rounds, or 40,000 changes. It sorts its thin changes into a run, and takes all system records from the manifest. So it is whole again at that snapshot, having downloaded no layer.
Widening is then the ordinary catch-up, with the same short cut.

## Where else it left the plan

- **A gap is filled at once.** If `head` still has the missing frames, they become thin rounds. Otherwise the copy catches up in the ordinary way, once, while the sections are read aside.
- **An idle checkout polls every 4.2 s,** and not every 15. A section keeps 6 s, so it would otherwise download the whole log. The census does not count those polls.
- **A checkout that keeps no prefix stays wide,** since its every read would widen it.
- **A watch outside the kept prefixes adds a section,** if a channel has it.
- **A view that is read outside its channel** is given a second, whole view of its own commit. Changing its tables and layers in place would have raced with other threads.

## What it gains

`python -m bucketlog_lab.virtual_fleet 0.006 0 channel`, against `teams`, is in virtual time, with one seed. A laptop that only reads what it keeps went from 14.7 kB a second of bodies to 1.9 in the office and 2.7 far away,
and its calm p99 stayed near 2 s. One that also writes and reads elsewhere took 4.3 in the office and 8.3 far away, which was 14 while that widened it.

The laptops of `bench large-fleet` read outside their teams every 13 s. While that widened them, one run at 2% had far laptops at 34 kB a second with `--channel`, and 22 without. That filled the far link, whose p99 before the peak
went from 4 s to 100. Some of it was a laptop's taking itself for near, since its link was new. So they now stay narrow for three more things:

- **A key elsewhere.** The recent keys say which rounds since the copy may have changed it, and it fetches those frames, newest first. If the hashes no longer reach back, the copy first moves to a newer snapshot. A key that an attachment may hold takes the whole log.
- **A write.** It is posted at the section's round, and asks for an answer. A write that merely finds the checkout wide no longer keeps it so. Transactions still widen, since they look for others' tickets.
- **The mirror.** One trust serves all of its sections, by the label of the slowest: a version belongs to the object, and not to a section. It neither checks nor mends the mirror. Its gain has not been measured.

These are runs of `bench large-fleet --share 0.01 --large-records --records 500000 --lead-in-s 45 --seconds 90 --keep-s 50 --seed 7103`, on a shared host that was at times full. The office includes a dashboard, which is never narrow.

| | No channel | `--channel`, two runs | With the larger step below, two runs |
|---|---|---|---|
| Office and far, kB a second | 24, 22 | 15, 7; 11, 13 | 14, 9; 15, 10 |
| The bill | $26,500 | $19,300; $18,600 | $18,700; $19,700 |
| Far p99 in the peak | 26 s | 6.4; 12 | 14; 41 |
| Office p99 in the peak | 11 s | 8.4; 28 | 16; 34 |
| Everyone's p99 before it | 3.6 s | 6.4; 6.8 | 4.0; 8.4 |
| A peak's wait for saved, p99 | 4.2 s | 4.7; 7.3 | 11; 12 |
| Reads refused | 12% | 23%; 21% | 16%; 25% |

So a channel saves over a quarter of the bill, and shortens the far site's peak. But a laptop makes 1.2 requests a second where it made 1.0, the bucket has no reads to spare, and everyone's usual p99 is worse. The aim of 3.6 s in a peak is missed.
[A later entry](channels-to-the-end.md) counts those requests apart, and changes gaps, guesses and the mirror.

## A peak

The first version made peaks worse. In `python -m bucketlog_lab.virtual_fleet 0.006 0 channel`, two seconds at 15 times the traffic had 28% of reads refused, against none with no channel. A trace showed three causes.

| Cause | Change |
|---|---|
| A section moved each time that it grew by half, so a far laptop chased it through three places, and then found its guess short. | The old place says how much is lacking. |
| When sections grow, every wide follower's poll is cut short, and takes three requests. | A machine beside the bucket asks for it all, since its bytes are free. |
| A mean and a deviation remembered the peak: polls were 24 kB for half a minute afterwards. | The guess is the fourth largest of the last 32 needs, or the last one. |

We also tried a larger step: in a surge, a section moved to four times its need. In virtual time, with two seeds, that took far readers' p99 from 8.9 and 5.1 s to 7.0 and 3.7, and made `head` 3.1 to 3.4 MB in place of 2.3 to 2.5.
With real processes it was worse in both runs, as the table above shows, so it is gone.

## Sections that nobody can follow

A tester put a third of the log under a shared prefix. It went to all 64 slots, and made a `head` of up to 8.4 MB that served nobody. A combiner now drops sections of over 1 MiB once even the quietest has been
over a quarter of the log for 12 s, and tries again after ten minutes. Acting at once would let one burst widen every laptop.

## What failed

Polls overlapped, as small ones do. After a gap on a slow link, three of them then downloaded the same log. Narrow polls now take turns.

At first the simulation caught a planted bug in at most one seed in six, and one of four bugs never: few runs are busy enough to have sections, and hardly any had a gap. Most runs now keep their sections, and laptops go offline for seconds.
