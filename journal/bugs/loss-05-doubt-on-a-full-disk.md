# loss-05: a write abandoned on a full disk lands on top of the next

State: fixed

Found by: the tester of leads, a model.

Showed: `put old` exited 8 on a full disk and `put new` exited 0. The record ended as old.

Cause: The note under `sending/` was erased although the flag under `doubts/` could not be made. A note that could not
be written was ignored too.

Fix: A note stays until its flag exists. A write whose id cannot be noted is not sent, and raises `DiskError`.

Cost: A process that starts on a full disk cannot write.

Test: `test_a_write_that_is_abandoned_on_a_full_disk_stays_behind_the_next` and
`test_a_write_whose_id_the_disk_cannot_take_is_not_sent` in `tests/writer/test_interruptions.py`.
