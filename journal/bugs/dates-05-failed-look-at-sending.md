# dates-05: a failed look at `sending/` lets a killed put land on the next

State: fixed

Found by: a tester of the fixes, a model.

Showed: After a kill and then an I/O error, the killed write landed on top of a later saved one.

Cause: Any error in listing or reading those notes was taken for there being none.

Fix: Only a missing file is. Any other error refuses the write.

Cost: None known.

Test: `test_a_write_is_refused_if_the_notes_of_killed_ones_cannot_be_listed`, in `tests/writer/test_interruptions.py`.
