# ci-12: a refused join can leave a folder behind

State: fixed

Found by: a run of the tests.

Showed: `test_a_join_that_the_servers_test_refuses_leaves_nothing[False]` failed once. On one core, 18 of 2,124 such
joins left `.bucketlog`, with an empty `shelves` or a downloaded part in it.

Cause: The restore begins beside the server's test. Cancelling it does not stop a step that is on a thread, which could
add a file while the folder was being removed.

Fix: The removal is repeated until the folder is gone. No such step can make the folder itself again. None of 770 joins
then left anything.

Cost: None known.

Test: `test_a_refused_join_removes_what_its_restore_makes_during_the_removal` in
`tests/on_demand/test_on_demand_interfaces.py`.
