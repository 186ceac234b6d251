# ness-06: a move leaves behind output that is sent late

State: fixed

Found by: the tester `ness`, a model.

Showed: A runner sent an ended job's output between a move's listing of `output/` and its closing swap. The move exited 0,
and `job logs` then showed nothing. No release had this.

Cause: During its pause, a move lists again only the output of jobs whose records have changed. Late output changes none.

Fix: During the pause it also lists the output of each job whose record has `is_output_late`. Release 0.3.0 drops that field
from a record that it changes, so after the opening it lists all output again. Doing that in the pause would stop writes for
longer with each job that is kept.

Cost: One more listing of `output/`. In the pause, one for each job with late output, 256 at once.

Test: `test_a_move_takes_output_that_is_sent_late_while_it_runs` (removed in 01bb85a5), in `tests/copies/test_job_output.py`, and
`test_a_move_has_taken_it_by_the_time_that_the_new_place_opens`, in `tests/copies/test_late_output.py`.

Left open in 0.4.0: If 0.3.0 has changed the job's record, and the mover is killed or fails just after the opening, that output
stays at the old place, and a second run does not fetch it.

Closed by [format 4](../format-4.md): release 0.3.0 can change no record, so the second listing and its test are deleted. Output that was
still unsent at the upgrade, of a job whose record 0.3.0 had changed, can be left behind by a move during which it arrives.
