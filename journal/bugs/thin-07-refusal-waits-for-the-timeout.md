# thin-07: a narrow checkout's conflict takes the whole timeout

State: fixed

Found by: a tester, a model, by reading.

Showed: After a gap, a `put` with a wrong `if_version` took 26 s to raise `Conflict`.

Cause: Its own poll had brought the copy up to date, so the copy refused it, and it was never posted. Such a refusal stands once its round is confirmed, and the narrow loop confirms none.

Fix: A write that the copy has refused goes the ordinary way.

Test: `test_a_conflict_comes_at_once_when_the_write_has_had_to_bring_the_copy_up_to_date`, in `tests/narrow/test_narrow_writes.py`.
