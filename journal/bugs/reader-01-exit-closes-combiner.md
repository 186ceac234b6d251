# reader-01: the combiner's database is closed at exit before other handlers have written

State: fixed

Found by: two testers, models, as reader-01 and scribe-05.

Showed: Beside another writer, a `logging` handler's last write was refused with "This database is closed", and the script
exited 0.

Cause: A script that ended with the combiner's role gave it up by closing its database. The fix of owed-01 left that.

Fix: It gives up only the role, and later writes are made as a short command's are.

Cost: Such a script no longer does overdue upkeep as it ends. In 0.2.2 it did, as did one that owed a spare, but the manual
promises that only of `close`. If a later write takes the
role again, as it may in a crowd, the others wait as they do for a combiner that has died.

Test: `test_a_script_that_ends_as_the_combiner_gives_up_the_role_and_may_still_write`, in `tests/api/test_closing.py`.
