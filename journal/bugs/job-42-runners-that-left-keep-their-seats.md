# job-42: runners that have exited keep a steady one from sweeping

State: fixed

Found by: a tester, a model.

Showed: Beside throw-away runners, a steady runner had not ended a dead holder's lease of 3 s after 25 s.

Cause: A seat lasted for 15 s after its runner had left, and among many brief runners some always drew a lower rank.

Fix: A runner under `--until-idle` or `--max-jobs` ranks after every steady one. Any runner gives up its seat as it
ends. One that loses its seat finishes the counts that it has begun. Those leases now end in 4 to 5 s.

Cost: A GET and a PUT as a seated runner exits. A seat has one more field, which older releases ignore.

Test: `test_runners_that_have_left_keep_no_steady_one_from_sweeping`, in `tests/jobs/test_job_throw_away_runners.py`.
