# gale-09: `doctor` passes stores that take no write, and `recover` calls one healthy

State: fixed

Found by: the tester `gale`, a model.

Showed: `doctor` printed only `ok` if all but `head` was gone, or the format was older. `recover` called a `head`
healthy that was put back at a place which the store had left.

Cause: Each made only some of a writer's checks.

Fix: `doctor` makes those two as well. `recover` says where the store went.

Test: `tests/cli/test_cli_doctor_and_writes.py`, and
`test_a_recovery_says_where_the_store_went_from_one_that_predates_a_move`.
