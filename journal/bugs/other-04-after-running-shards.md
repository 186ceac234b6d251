# other-04: after running shards

State: fixed

Found by: the `jobs` tester, a model.

Showed: `job submit --after` many running jobs can exit 7.

Cause: `jobs/holds.py` expected the version of every dependency, and some changed before each try landed.

Fix: A job with over 20 dependencies no longer expects those that it ties itself to. Runners check each new tie for a
job that has ended already, and the chore undoes it.

Cost: A 0.2.0 runner would miss such a tie, so the old way holds while the ledger lists one's skills. If a dependency
both ends and is deleted while the submission is on its way, the job is cancelled as for a pruned one, where it used to
be refused.

Test: `test_a_job_can_be_submitted_after_shards_that_are_running` and the one after it, in
`tests/jobs/test_job_dependencies.py`.
