# loops-01: a transaction that a write had overtaken is finished by the next one

State: fixed

Found by: a tester of [stopped loops](../stopped-loops.md), a model.

Showed: A transaction's loop stopped, and a blocking `put` went ahead. The loop ran for a few turns, in which the
transaction began its commit. A second blocking write then took that over, and it landed on top of the first.

Cause: An overtaken call was refused only when its own loop came to send the commit.

Fix: The call is checked as it opens a commit, so an overtaken one has nothing to take over.

Test: `test_a_transaction_that_was_overtaken_is_not_finished_by_a_second_write`, in
`tests/writer/test_stopped_loops.py`.
