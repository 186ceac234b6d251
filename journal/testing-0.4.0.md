# Testing the fixes of 0.4.0

The testers were models that had written none of the code. Three tried 0.3.0, and found 33 new bugs (`tide`, `quay` and `keel`). Others then tried to break
each group of fixes (`pier`, `reef`, `buoy`, `hull`, `wake` and `spar`). Every one of those found regressions, or ways round a fix, that its author's tests had missed.

Three more (`cove`, `isle` and `gale`) then tried 97efe7d for an hour, and made 40 finds, of which about a third were regressions. Six tried the fixes that followed
(`dune`, `firth`, `holm`, `inlet`, `jetty` and `kyle`), and made 45 more, most of them regressions. Fixes that added a mechanism caused the most: a renewer for every lease,
stand-ins, windows on uploads and downloads, and the anchor's new uses. Several mends of those regressions caused another.

Three more (`loch`, `mere` and `ness`) tried 7bad9cc for an hour, and made 20 finds. `loch` checked seven recorded runs of about 42,000 calls, and saw no confirmed write lost.
Seven tried the fixes that followed (`oxbow`, `pond`, `race`, `sound`, `tarn`, `voe` and `wick`), and made 28 more, about half of them regressions.
Two had under 20 minutes for the mends of those (`yare` and `zee`), and made two finds.

Three more (`alder`, `birch` and `cedar`) tried 66d667d, with much less than an hour of work each. `cedar` followed the changelog's upgrade
steps from 4384079 on the test store and MinIO, and opened the stores, backups and checkouts of d2eef10 and c3467f6. All of that worked.
`fir` tried the last fixes of recovery and erasure. These testers still found new bugs, so the list is unlikely to be whole.

Three more (`hazel`, `ivy` and `juniper`) tried 1fc4424 for about an hour, and made 17 finds. Eight tried the fixes that followed (`kauri`, `larch`, `maple`,
`nutmeg`, `olive`, `pine`, `quince` and `rowan`), and made 39 more, most of them regressions. The fixes of voe-02, cedar-01 and loch-05 were undone for that.
That of pond-02 took two rounds of mends, and the last has had no tester.

No tester has yet tried to break these fixes, or one has only read them:

- reef-02, reef-07, dusk-03, fetch-21, tide-07, wrong-60, ci-10, ci-12, sweep-03, sweep-04, sweep-05, stalls-05, stalls-06, other-29, other-45 and core-01.
- The power cut of rows-03, and the late uploads of spares-02 and tide-04. vault-03, leak-03, admin-06 and wipe-01.
- Those of rerun-01, inlet-01, inlet-03, holm-09, jetty-01, jetty-02, kyle-01, kyle-04, kyle-05 and kyle-07, and dialling several addresses.
- Those of tarn-01, voe-01, wick-01, sound-04, sieve-02, mend-01, race-04, race-06, oxbow-01, oxbow-03 and oxbow-04. voe-01 and tick-01 were not rerun on real processes.

## What the fixes cost

The [main job](../docs/performance.md) ran in turn with 4384079, three times each.

| Figure | 4384079 | 831ff46 |
|---|---|---|
| Visible p50, s | 0.271, 0.265, 0.287 | 0.304, 0.312, 0.298 |
| Visible p99, s | 0.566, 0.555, 0.574 | 0.603, 0.606, 0.621 |
| Saved p50, s | 0.188, 0.174, 0.193 | 0.330, 0.337, 0.320 |
| Saved p99, s | 0.433, 0.437, 0.516 | 0.828, 0.894, 0.898 |
| A month's bill, $ | 1,095, 1,092, 1,078 | 1,261, 1,204, 1,222 |

At 975fe93, visible p99 had risen by 8%, the wait for a save by 60 to 70%, and the bill by 12%. At 516b7fd those were 9%, about 90% and 19%.
The fixes were timed only together, and bursts and the full fleet not at all. Each bug's entry gives what else is known of its cost.

## Checks

| Check | Result |
|---|---|
| CI at b8016ca, on a machine with a load of up to 100 | Five failures. Two searches of seeds timed out, one of them since a new guard hid its planted bug. One was [ci-07](bugs/ci-07-checker-blames-sound-runs.md), and one a class that inherited from `Popen`. The fifth is stalls-15, which is open, and which 0.3.0 has too. |
| CI at 516b7fd | Fourteen failures and an error. Seven came from a part of reef-03's fix, which was undone. Three were bugs: ci-08, ci-09 and ci-10. One was `verify` reading the ledger of a store that it had already found unsound. Two plants had outdated signatures. The last two are only explained by reading, and may come again: `test_s3_settings.py` got stray requests on its port while orphans of earlier runs were alive, and `test_a_signal_to_the_whole_service_hands_the_job_back` signals the job before its bystander. |
| Fresh seeds at c1318ab: 600 plain from 810000, and 200 on demand with a mirror from 820000 | None failed. |
| Fresh seeds at 97efe7d: 500 from 830000, like MinIO, half of them on demand and a third with a mirror | One failed: [seed-01](bugs/seed-01-slow-downloads-fail-a-job.md). |
| CI at 630b957, with a load of up to 120 | Eight failures. Two tests held a request through a rewind, which now takes longer. hang-37's expected failure passed by chance. The search of seeds timed out. One rested on [a lucky seed](loosened-tests.md). One was refused at an alias, as in kyle-02. Two of `test_writes_stay_in_order_under_nest_asyncio` had a write refused for a rewind. They pass at 975fe93, and which commit mended them was not traced. |
| CI at 975fe93, with a load of about 90, stopped two tests from its end | Three failures: that lucky seed, the same timeout, and [ci-14](bugs/ci-14-blocked-write-was-not-refused.md). |
| CI at 7c452ae, stopped early | The plant `a_recovery_takes_only_what_the_new_place_holds` could not pass: it left out what the survey now notes of each anchor. |
| CI at e2ac823, stopped at 90% | kyle-07's test expected `Unavailable`, which the fix of kyle-01 had made `OutcomeUnknown`. CI would also have taken about 25 minutes, so the promise check now runs beside the other tests. |
| The first 500 mixed seeds | Two failed: [sieve-01](bugs/sieve-01-two-dates-behind-age-earlier-records.md), and one whose rollback took a job's output, which the simulated operator now copies back. |
| The 356 scripts of earlier finds, at 975fe93 | 337 passed. hang-44, hang-46 and other-49 are open. Two showed regressions, rerun-01 and rerun-02. other-41 needs `--without`. Nine stop in a set-up that needs the wait for spares off. Four were undecided: loss-51, and three that need another user. |
| Those nine scripts at 7bad9cc, on copies with the wait off | All passed. loss-54 and loss-55 also had to roll back the later spares, and loss-55 to count one more commit. |
| CI at f702fe0 | Two failures: bend-01, and a test of expiry whose set-up leapt both dates, which the fix of loss-72 holds back. It now writes under an earlier boot. |
| Fresh seeds at e2868d4: 500 mixed from 910000, and new examples for the 25 property tests | One seed failed: [seed-02](bugs/seed-02-overtaken-recovery-is-not-judged.md). |
| CI at 2958353, stopped one test from its end | Mixed seed 63 failed, and the simulation was wrong: a client's `verify` rightly missed output that the simulated rollback had deleted. It may now report just those objects. |
| The 356 scripts at 66d667d | 342 passed. Nine need the wait off, three need another user, other-41 needs `--without`, and other-49 is open. |
| The promise check at 66d667d, with the fresh seed 4101 | 150 passed. The 14 that overload the machine were skipped. |
| CI at 7352791 | Five failures: three of the unfinished fix of tarn-02, which was undone, and two for documents that were not yet written. |
| A recorded check at 7352791, by `elm` | 7 runs and 30,793 calls, with no loss or wrong answer. It found elm-01. |
| CI at 1fc4424 | It passed once, and then failed on [ci-15](bugs/ci-15-test-damages-an-unused-table.md). Three runs of the 8,000 quicker tests, with folders listed in a random order, showed no other such test. |
| CI at 909cd1b | Two failures, from a reworded prompt. Its old words were restored. |
| Fresh seeds at 831ff46: 500 from 920000, and new examples for the 25 property tests | None failed. The storms had no fresh seed. |
| The 356 scripts at 831ff46 | 345 passed. These failed or were undecided: loss-53, loss-54, loss-55, loss-61, loss-68, loss-69, loss-81, other-41, other-49, wrong-01, wrong-16. |
| A recorded check at 831ff46, by `sallow` | 20 runs on the test store and MinIO, the main nine with 48,056 calls. No loss or wrong answer, and one overrun: sallow-01. Its rules name 147 of the 385 promises. Only the patch for quince-01, -02 and -05 came later. |
| Upgrades at 831ff46, by `rowan` | The changelog's steps passed from all three releases, on both servers. |

## What is open

The README lists every open bug, and each entry says what was tried. These are the losses and wrong answers.

| State | Ids |
|---|---|
| Narrowed, or tried and failed | loss-79, loss-82, loss-72, loss-73, loss-59, larch-03, larch-05, rowan-03, birch-01, ivy-03, mend-01, sieve-01, extra-01, labels-01, isle-05, apis-10, ness-06, dune-07, pond-02, reef-05, oxbow-01 |
| No fix tried | oxbow-06, rowan-01 |

Some of the first have a fix left to try, as loss-82, rowan-03, mend-01, sieve-01 and pond-02 do.

## Tests that are less strict, or unsteady

A tester who had not made the change reviewed the changed tests. Those that could be were made strict again. These remain.

| Test | State |
|---|---|
| `test_starvation.py`, a combiner that has stopped | It keeps 2 s with the wait off. With the wait it takes 2.9 s, and is allowed 3. The promise is 7.9 s. |
| `test_lost_leases.py`, a task that is cancelled in its release | With the wait, it sleeps 20 ms of virtual time for the release. Awaiting the task is not enough, since the release outlives it. |
| `test_collection_reports.py` | With the wait, a step that is in doubt may say that it "may have dropped" history. |
| `test_cli_job_timeouts.py`, a command that cannot reach the bucket | Its first fault runs only with the wait off. With the wait it is buoy-08. |
| `test_erasure_after_recovery.py` | Three tests now spare the trail. The loss of everything is hull-12. |
| `test_job_clocks.py` | A new runner whose own date is behind starts a job later by that error. That is the price of job-57. |
| `test_job_model.py` | It allows the refusal of a retry whose dependents are being cancelled, but does not require it. |
| Tests of a write that is saved with no spare | They ask for the wait to be off. Five of them could have a twin with it on, and have none. |
| The simulation | Only eight fixed seeds have the wait off, which is how a store of 0.3.0 runs until its `upgrade`. |
| `test_promise_2_turns_never_overlap_under_faults_and_pauses` | It needs over 15 turns. Over 40 seeds, 0.3.0 gave 18 to 28, and the wait gives 14 to 26. Six of the 40 would fail, so a change of timing can fail one of its six. |
| The tests of salvage-07, runners-01 and runners-03 | Each asks for something else than it did while the bug was open: a clear refusal, a marked cut, and an upload by the checkout's next runner. A throw-away checkout still loses that output, with a mark. Reviewers would call the first and last only partly fixed. |
| The storms' judge | Three storms failed on [doubt-01](bugs/doubt-01-write-just-after-a-rewind.md), which it allowed until that was fixed. |
| A poster's reads of the anchor | The bound rose from 0.5 for each write to 2.5. |
| The test of stalls-08 | It was deleted, since only the manual was changed. |
| Three tests of crowds | They judge six seeds, where each had one lucky seed: [ci-13](bugs/ci-13-writers-limits-hold-for-some-seeds.md). |
| The mixed seeds | Those with expiry never have both dates wrong, for [sieve-01](bugs/sieve-01-two-dates-behind-age-earlier-records.md). No seed has both a lost bucket and moves. |
| The storms | Only one is like MinIO and mixes the features. None has a recovery, or an erasure under load: both drop history that the judge needs. |

These have since been made strict again.

| Test | Now | It showed |
|---|---|---|
| Outages in `test_job_overlap.py` | All four lengths | Nothing |
| A signal to the whole service | The job is also signalled first. If it turns that into exit 1, its runner is paused until the rest have theirs, since until then it is a plain failure. | Nothing |
| Five tests of end marks | Each also runs with `--without`, and its old assertions. Without that option the refusal is the fix of rows-05. | Nothing |
| plain-03, plain-04 and stalls-01 | Their expected failures are back as tests, with the real limits, less the time that a process takes to start. | Nothing |
| core-01 | A checkout joins such a store. The expected failure had made an attachment with no pages, which so many keys never give. | Nothing |
| stalls-12 | A follower, and short commands, with no call that forces a merge | Short commands never merged. That is fixed. |
| The plant of a hasty watcher | A second plant breaks `left_s` alone. | 2 of 18 seeds catch it. |
| `test_full_hosts.py` | It judges each checkout, and no median. In a burst the poller and its deputy are left out. | Nothing |
| Timeouts beside a blocked loop | The program blocks it too. | Nothing |
| The mirror's polls | The test of rare, large polls is back. The other limits keep their old margins over the pace, which the manual gives as 0.125 s. | Nothing |

## Leads

- A recovery in place does not say that a rollback took jobs' shared output. Only `verify --bucket` does. Mixed seed 63 met that.
- The beacon of [sweep-03](bugs/sweep-03-seats-outside-the-budget.md) has run only on the virtual bucket, with 120 runners.
- 0.3.0 has been run beside this release for reads, writes, moves, takeovers and breaks, but not against a grant with `first_generation`. Its `log` hides the commit of a move by this release.
- A recovery on another server that is killed just after it opens the store leaves the old mirror full.
- MinIO accepts `If-Match` for a missing key. Swaps outside leases were not checked for that.
- A runner on demand whose result needs a lost file may keep its job for ever. `Forejudgement` keeps only the last of two expectations of one key.
- Once, just after a recovery, a commit on demand gave `OutcomeUnknown` on a healthy bucket. 45 more recoveries did not repeat it.
- From reading: a new limit does not count an ended job's thread that runs on, and nothing holds back an old slot that is retried while a newer one runs.
- A lost block's threads and forks can still write to another store.
- Twelve results of 50 kB on an uplink of 5 kB/s made all twelve jobs run twice, in 0.3.0 too.
- `follow` took no snapshot for 100 s after the holder of upkeep had stalled. Two runs ended with records overdue for expiry.
- One served write got `NotLive` just after a move. Over 150 more moves did not repeat it.
- A rotted kept `head` once blocked a move back. The case of loss-51 once ended with `recover` exiting 10, under load.
- Reviewers found the arguments that no fix exists sound for dates-03, hang-18, closing-04 and lead-23, and too wide for leak-21, wake-01, job-51, loss-72 and loss-73.
- They found them sound for recover-22 and fences-17, and for a part only of loss-82, gale-02, handed-03 and labels-01.
- A refused `recover` that said that nothing was changed once left a backup's checkout diverged. Nothing closes a former place that has opened again while the store is healthy.
- After a recovery, a move back to a former place exits 10 if the way there crossed servers. A recovery does not report output that it found only in part.
- `recover` restarts a living runner's jobs. `db.work` can raise `OutcomeUnknown` as it starts. On a loaded host, some transactions overran their timeout by 60%.
- An async transaction with one slow `scan` on demand times out, so seed-01 may be only partly fixed.
- `job show` waits a whole timeout for late output if `output/` is throttled. With 3,000 lost attempts, a move now pauses writes for up to 3 s.
- By reading, a change from one KMS key to another leaves a backup's older objects under the first. `tx.patch` respells 10.50 as 10.5.
- The mixed storm passed 16 runs before it joined CI, and not 20.
- By reading, a transaction with the right of way could wait behind its own process's puts that are held back for it.
- `BufferedReader(urlopen(...))` still imports a cut download. `get --json` piped to `import` turns absent keys into null records.
- A checkout that slept through a move away and back can be told that a rolled-back former place is healthy. A former place that is rolled back to no `head` is not closed.
- A dataclass's time with a historical zone offset is rounded to whole minutes. MinIO stops listing a backup's rotted object, so an erasure misses it.
