# fences-10: a block that raises `LeaseLost` at its end has freed its work

State: partly fixed

Found by: the tester of the fixes to fences, a model.

Showed: After a break just before a block's end, its pool and programs overwrote the next holder's record.

Cause: The block let its work go by its own deadline, before the release asked the log.

Fix: A release that finds the lease lost binds the work again. Holding the work until the answer would have it wait or
be refused at every ordinary end, and was not tried.

Cost: None known.

Test: `test_a_loss_that_only_the_release_finds_still_fences_the_work` in `tests/leases/test_handed_on_work.py`.

Still open: The work is unfenced until the release is answered, and stays so if the holder dies first. By the code, a
job's callable that returns just after `job cancel` still frees its work.
In `tests/known_issues/`, `test_work_is_fenced_until_the_release_is_answered` is expected to fail.
