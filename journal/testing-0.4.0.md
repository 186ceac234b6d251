# Testing the fixes of 0.4.0

The testers were models that had written none of the code. Three tried 0.3.0, and found 33 new bugs (`tide`, `quay` and `keel`). Others then tried to break
each group of fixes (`pier`, `reef`, `buoy`, `hull`, `wake` and `spar`). Every one of those found regressions, or ways round a fix, that its author's tests had missed.

No tester has yet tried to break these fixes:

- loss-73, loss-87, loss-88, wrong-44, job-56, job-57, hang-34, hang-35, hang-42, other-39, other-42, other-46 and other-50.
- tide-06, tide-11, keel-03, keel-07, keel-11, pier-02, pier-05, wake-02, ci-08 and ci-09.
- Those of the `reef`, `hull` and `buoy` finds.

## What the fixes cost

[Performance](../docs/performance.md#this-release) has the main job beside 4384079, three runs each. Visible p99 rose by 9%, the wait for a save nearly doubled, and the bill rose by 19%.
The fixes were timed only together, and bursts and the full fleet not at all. Each bug's entry gives what else is known of its cost.

## Checks

| Check | Result |
|---|---|
| CI at b8016ca, on a machine with a load of up to 100 | Five failures. Two searches of seeds timed out, one of them since a new guard hid its planted bug. One was [ci-07](bugs/ci-07-checker-blames-sound-runs.md), and one a class that inherited from `Popen`. The fifth is stalls-15, which is open, and which 0.3.0 has too. |
| CI at 516b7fd | Fourteen failures and an error. Seven came from a part of reef-03's fix, which was undone. Three were bugs: ci-08, ci-09 and ci-10. One was `verify` reading the ledger of a store that it had already found unsound. Two plants had outdated signatures. The last two are only explained by reading, and may come again: `test_s3_settings.py` got stray requests on its port while orphans of earlier runs were alive, and `test_a_signal_to_the_whole_service_hands_the_job_back` signals the job before its bystander. |
| Fresh seeds at c1318ab: 600 plain from 810000, and 200 on demand with a mirror from 820000 | None failed. |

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
| `test_commits_show_promptly_while_a_fifth_of_polls_are_throttled` | One seed in twelve would fail. The weight of a failed poll was halved for it, which has not been tried at scale. |

The five tests that passed by a thin margin before these fixes have not been looked at.

## Leads

- The beacon of [sweep-03](bugs/sweep-03-seats-outside-the-budget.md) has run only on the virtual bucket, with 120 runners.
- 0.3.0 has been run beside this release for reads, writes, moves, takeovers and breaks, but not against a grant with `first_generation`. Its `log` hides the commit of a move by this release.
- quay-08 remains for a lazy iterable that is no iterator.
- A recovery on another server that is killed just after it opens the store leaves the old mirror full.
- MinIO accepts `If-Match` for a missing key. Swaps outside leases were not checked for that.
- A runner on demand whose result needs a lost file may keep its job for ever. `Forejudgement` keeps only the last of two expectations of one key.
- Once, just after a recovery, a commit on demand gave `OutcomeUnknown` on a healthy bucket. 45 more recoveries did not repeat it.
- From reading: a new limit does not count an ended job's thread that runs on, and nothing holds back an old slot that is retried while a newer one runs.
