# jetty-02: a lost attempt's mark keeps the next attempt from ending

State: fixed

Found by: the tester `jetty`, a model.

Showed: While a lost attempt's thread hung, the second attempt stayed `running` past its timeout, and after a cancel. If
it failed instead, its retry never started.

Cause: Since the fix of runs-01, a runner took a straggler's mark in parting even if another had the job. A job has only
one mark, which the second runner needed in order to end its attempt.

Fix: No mark is taken in parting if the job has had a later attempt, or waits for one.

Cost: Nothing waits for such a lost attempt's thread, as in 0.3.0. See standin-02.

Test: `test_code_of_a_lost_attempt_does_not_keep_the_next_attempt_from_ending` in `tests/jobs/test_job_overlap.py`.
