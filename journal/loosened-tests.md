# Tests that were loosened after a failure

A reading of the history found eight groups of tests that were made to ask less after they had failed. A model that wrote
none of them judged whether each had been wrong. The last part of each section says what has been done since.
Verdicts are by reading, except where a run is given.

## loose-01: excuses for a second start

Commits 9a3f688, 24604bf and c4cc7fd. **Those three changes were right, but the rule is too loose.** A dead process's claim can
land late, starts are ordered by their grants, and a runner that is stopping may take one more lease.

One failed request, however, excuses its process for 22 s, and a full disk excuses every runner. A `LeaseLost` in a
job is excused if its process ever had any trouble. Chaos runs check no causes.

Done, in `checker/causes.py`: the runner must have gone its TTL without a confirmed renewal, or have handed the job back.
Chaos runs check that much. The simulation also asks for a trouble of that runner's since its last renewal. A refused request
counts for 1 s, and a full disk only for its own machine. A `LeaseLost` needs a neighbour that ran at the same time. A move,
a recovery and a leap of a clock still excuse every runner.

## loose-02: `Corrupt` after a garbled reply

**The tests were right to fail, and the excuse hid bugs,** such as [wrong-02](bug-wrong-02-verify-under-garbled-reads.md).
A garbled reply is [no evidence of damage](false-reads.md). With the excuse taken out, the simulation's first 60 seeds
pass. Chaos `mixed` was not tried without it. The excuse for a leap of the boot clock is sound, since to a holder that
is a pause. `outcome` is exempt from the check of progress, which is right only once history has passed the write.

Done: both excuses for `Corrupt` are gone, and `outcome` may end only in `HistoryGone`, as any call may.

## loose-03: faults that the simulation leaves out

Commit b750ff2. **The test was not wrong.** It said that nothing could show two dates a month ahead to be false, but the
log's own times can. That is [loss-58](bug-loss-58-two-dates-ahead.md). Shutting writers out of a rolled-back bucket
hid [loss-24](bug-loss-24-recover-discards-saved-writes.md), which is fixed and has tests of its own.

To do: allow both dates to be ahead once loss-58 is fixed. Let writers in after a rollback, which needs a checker that
knows two histories.

## loose-04: a takeover while half of all requests fail

Commit c8696f7. **The first test was wrong:** when requests fail at random, no bound holds for every run. But 3 late
of 50 is looser than the promised 1 in 100. None of the 50 seeds is late now, and a late one must end within three TTLs.

Done, with more seeds: it allows 9 of 200. A limit of 1 in 50 was tried first, and failed after an unrelated change. Over 600
seeds, 10 takeovers were late, so such a limit fails one draw in five. That count neither confirms 1 in 100 nor rules it out.

## loose-05: the order of a backlog

Commit 656587d. **The first test was not wrong.** "Within 6 places" gave way to "within 5 s" on a larger workload, which
tests something else. The first test, unchanged, passes on today's code.

Done: it is back, beside the other.

## loose-06: a paused writer, and short scripts

Commit 45b91f2. **The test was not wrong.** A write that was paused at its swap ended unknown once history was dropped, and
the test moved the pause. The trail has since gained verdicts, and `tests/maintenance/test_collected_verdicts.py` holds
that case.

Commit d08e288. **The test was not wrong.** It depended on chance, but what it met was
[other-17](bug-other-17-no-snapshot-from-short-commands.md), and it was given a time that fits.

To do: slow every part again once other-17 is fixed.

## loose-07: three smaller cases

- a5e53b8: **the check was wrong.** The operator moved the view's files, and it fails with an error and no wrong answer.
  The excuse needs the very file to be in the copy that was set aside.
- 536cd8a: **a promise was weakened,** to keep far writers from starving beside a 0.1.0 combiner. It no longer applies,
  since 0.1.0 cannot write to a store in format 2.
- bb982a1: **the benchmark hides a real cost.** A new fleet of over 1,000 polls above its budget until it is counted. The
  manual says that counting takes up to two minutes.

Still to do: report that first period's polls beside the rest.

## loose-08: mutants that no test catches

**These are gaps, and no test was loosened.** They are listed in [mutation](mutation.md#the-survivors). The second look
before a revocation matters most, since without it a job could start twice. With it taken out, the 91 tests
of outages still pass.

Done, in `tests/leases/test_outages.py`: both second looks, and both signs that a watcher began during an outage. Each of
the four was taken out, and its test failed. The lesser survivors remain.
