# extra-02: a copy of a checkout cancels the original's write

State: fixed

Found by: an earlier tester, a model.

Showed: A copy taken in the middle of a write settled that write's id, and the original's call failed, and with it its
job.

Cause: The copy's note under `sending/` has no lock, so it looks like a dead process's. A write that someone else
cancelled was refused.

Fix: A write whose id was cancelled by anyone but its own caller is sent again under a new id.

Cost: none known.

Test: `test_a_write_that_a_copy_of_its_checkout_cancels_is_sent_again` in `tests/writer/test_interruptions.py`.
