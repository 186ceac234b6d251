# juniper-02: a rewind to an earlier rewind left a job whose records it undid

State: fixed

Found by: the tester `juniper`, a model. 0.3.0 has it too.

Showed: One rewind undid an order, a second brought it back, and its job was retried. A third went to the first. The order was gone, and the job ran.

Cause: Only commits after the target counted as undone.

Fix: So do those that a rewind had taken back at the target, unless that rewind still stands.

Test: `test_a_rewind_to_an_earlier_rewind_cancels_a_job_whose_records_it_undoes_again`, in `tests/jobs/test_job_rewinds.py`.

Later: Those jobs are read from the log. The tester `larch` showed that one still ran if a collection had dropped its
submission and kept the target. Such a rewind now raises `HistoryGone`, which the same file tests.
