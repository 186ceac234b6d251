# wrong-40: a `gather` that ends with one child's error names none of the others' writes

State: fixed

Found by: a tester, a model.

Showed: Each call under a `gather` had its own `wait_for`. A sleep timed out first, `write_ids` was empty, and the
program repeated an `add` that was saved.

Cause: `writer/awaiters.py` handed ids only to a `gather` that was cancelled.

Fix: A write that fails tells every `gather` above it, and a `gather` hands its ids to whatever exception ends it. Its
other children run on, and could draw new ids later. So `write_ids` withdraws their calls, as it does those that Ctrl-C
leaves on a stopped loop, and names the ids that they have.

Cost: After `write_ids` on such an error, a sibling that had not been sent raises `Unavailable`.

Test: `test_a_gather_that_ends_with_one_childs_timeout_names_its_other_children` (removed in 00423421) and the three after it, in
`tests/writer/test_write_ids.py`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
