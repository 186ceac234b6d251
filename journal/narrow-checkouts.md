# Following sections

Every laptop of the large fleet downloaded the whole log, 17 kB a second, though it keeps a twentieth of it. [Sections](sections.md) gave each channel a part of `head`. This entry is about the checkout that follows them.

## Thin rounds lie on top of the copy

The plan put thin rounds into the copy's own tail, so that the copy had one position. Some sixty places read that tail, or take the copy's position for a whole one: writers, leases, the runner's board, recovery.
Each would have had to be checked, and one that was missed would have misread an absence.

Instead the copy never holds a thin round. It stays an ordinary copy on demand that is behind, which all of those places already allow for. Thin rounds go in a second file, and only a call that says `may_be_thin` is given them.

| The trap | Why it cannot happen |
|---|---|
| A write's id is taken for undecided in a thin round | A writer reads only frames, and no thin round is one. |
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
and its calm p99 stayed near 2 s. One that also writes stayed at 14.

The laptops of `bench large-fleet` read outside their teams every 13 s, so they hardly stay narrow. In one run of each at 2%, office and far laptops took 24 and 34 kB a second with `--channel`, and 23 and 22 without.
That filled the far link, whose p99 before the peak went from 4 s to 100. Some of it was a laptop's taking itself for near, since its link was new, which has been mended. The option is off
until a narrow checkout can write, and read other keys.

## A peak

The first version made peaks worse. In `python -m bucketlog_lab.virtual_fleet 0.006 0 channel`, two seconds at 15 times the traffic had 28% of reads refused, against none with no channel. A trace showed three causes.

| Cause | Change |
|---|---|
| A section moved each time that it grew by half, so a far laptop chased it through three places, and then found its guess short. | The old place says how much is lacking. In a surge a section moves to four times its need. |
| When sections grow, every wide follower's poll is cut short, and takes three requests. | A machine beside the bucket asks for it all, since its bytes are free. |
| A mean and a deviation remembered the peak: polls were 24 kB for half a minute afterwards. | The guess is the fourth largest of the last 32 needs, or the last one. |

With two seeds, and the other changes in place, the larger step took far readers' p99 from 8.9 and 5.1 s to 7.0 and 3.7. It makes `head` 3.1 to 3.4 MB for the next minute, and not 2.3 to 2.5.

## Sections that nobody can follow

A tester put a third of the log under a shared prefix. It went to all 64 slots, and made a `head` of up to 8.4 MB that served nobody. A combiner now drops sections of over 1 MiB once even the quietest has been
over a quarter of the log for 12 s, and tries again after ten minutes. Acting at once would let one burst widen every laptop.

## What failed

Polls overlapped, as small ones do. After a gap on a slow link, three of them then downloaded the same log. Narrow polls now take turns.

At first the simulation caught a planted bug in at most one seed in six, and one of four bugs never: few runs are busy enough to have sections, and hardly any had a gap. Most runs now keep their sections, and laptops go offline for seconds.
