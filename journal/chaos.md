# Chaos runs

The simulation treats the code between two awaits as atomic, has no threads, and does not run the S3 client. Chaos runs
put the same checker and the same activities over real processes, sockets and signals, to reach what it cannot.

## Bugs found

Each is pinned on the virtual bucket in `tests/lab/chaos/test_chaos_found_bugs.py`, and each test failed before its fix.
None lost a write or gave a wrong read.

| Found by | Bug |
|---|---|
| `mixed`, 1 of 12 seeds: a checkout "needed repair" with no disk fault | A garbled segment or attachment raised `Corrupt`, which reads and writes took for damage to the *local* copy. A sound copy then refused offline reads. The simulation allows `Corrupt` after a garbled reply and never asks about repairs. A repair without grounds now fails a run. |
| Reading that code, then a trial at 40M records | A copy older than the history checks every record before it is replaced, which took 23 s. That did not count as progress, so on a slower machine or a larger store `sync` would time out and begin again for ever. |
| `herd --full`: 13 times among 800 checkouts; not at the small size | When a collected part failed one lane of a restore, the others were cancelled between verifying a part and writing it, so the retry downloaded it again. |
| `mixed`, 1 of 24 seeds, once checkouts had two processes | A write begun while its process's poll was in flight took that poll's lineage, though the caller had already read past a rewind through the other process. It got a groundless `Conflict`. |

## Decisions

The rejected options here were reasoned about, not built.

**Events are a gzip stream, flushed after each one.** Plain lines for 2,000 checkouts come to an estimated 80 MB in five
minutes, too much to gather from many hosts. Compressing at the end fails for a host that never reaches it. A flush
hands every event to the kernel, and a cut stream still decodes. `throttle --full` (20,829 commits) left 4.6 MB.

**A destroyed host's last writes are taken from the log.** Its files end where they were fetched, and the checker would
call its later commits invented. Killing its members first would make the fault gentler than the real one. So a commit
is trusted only if its process belongs to a life whose files no later life found, and no reply to it is on record. A
power cut, which keeps the files, earns no trust. The report counts such writes.

**The log is recorded as it goes when the run collects.** The checker needs it to place writes in doubt. The member
that collects keeps 4 s of history, and gives up the collection if its record falls 2 s behind. A gap fails the run.

**Checkouts work in teams of 16, each under its own prefix.** The simulation's thirty keys would turn 2,000 writers into
a test of conflicts, and scans of a large range would fill the files.

**A thorough `verify` has a time budget on many hosts.** With 32 running at once, each took about a minute at 40M
records, so 2,000 would take many core-hours. The rest have every file checksummed and their digest compared.

## Wrong guesses

- **That stopping a holder with any PUT in flight tests the fence.** A stale swap dies on its ETag, and combiners look
  back only a few rounds, so on a busy log a 30-second-old post is never read. `pause` now stops holders on both routes
  and keeps the log quiet until their posts land. With the fence removed and a 6 s TTL, it failed as it should in each
  of the 6 runs that finished. Three more hung, as the harness waited for a holder to take a route that it never would.
- **That a write after the storm must succeed at once.** 5 of 48 seeds failed because a rewind was still in flight, and
  rightly refused it. The harness was wrong: that last write is now tried again after a `Conflict`.

## Results

| Run, with `--full` | Outcome |
|---|---|
| `throttle` | 173,145 of 385,334 requests got 503. 3,562 jobs, 3,562 starts. 0.5% of operations refused. The wait for saved reached 30 s at p99, and 672 jobs were still waiting at the end. |
| `pause` | 120 holders stopped and replaced. All 380 of their later writes got `LeaseLost`. |
| `herd` | 300 kills. All 820 checkouts ended right, 21 leases were held throughout, and no part came twice. Those that were behind fetched about 2 of some 20 parts. |
| `mixed` | 11,962 commits through 195 faults, 22 rewinds and 8 collections. 18.9% of operations refused or unknown, at timeouts of 2 to 10 s. |

The `mixed` figures are from before checkouts had second processes.

**Unexplained.** `mixed --full --seed 1`, with 267 processes held to 8 cores of a machine that was otherwise saturated,
had not finished when it was stopped at 220 s. From 40 to 90 s after the faults ended, 15 writes were saved and 1,200
ended unknown. Writers there have timeouts of 2 to 10 s and try again at once, so this may be a congestion collapse in
combining when CPU is short, or only the starved machine. Its history was not checked.

## Not covered

Jobs are functions in the runner's process, so child processes and the watchdog are left to the demo and their own
tests. There are no full or damaged disks, and no lost bucket; the simulation has those. On one machine nothing drops
unsynced writes: only `load` on hosts that lose power tests the syncs.

## A stall

`mixed --full --seed 1` on 8 cores of a saturated machine saved 15 writes in the 50 s after its faults ended. We found a
starvation that needs only slow requests, and fixed it: see "What a slow link showed" in [combining.md](combining.md).
That seed now finishes and passes the checker. On 8 busy cores 63% of its operations are still refused or unknown,
at timeouts of 2 to 10 s under a fault every 0.4 s.
