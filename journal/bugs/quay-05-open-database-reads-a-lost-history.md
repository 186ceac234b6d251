# quay-05: an open database read the lost history after `join --set-aside`

State: fixed

Found by: a tester, a model.

Showed: After a rollback, `join --set-aside` and `sync`, `get_at` gave a value that no commit holds.

Cause: The database's `Archive` kept its old `head`, and nothing tied that to the copy.

Fix: Each reader of history has a `Footing`: the identity of the copy, and the position that the reader rests on. Once
the folder holds another copy, the reader goes on only if the bucket proves that position. A new read takes a new
archive. Raising at any change of the copy was turned down, since a repair can make one too.

Cost: A look at the local state for each step of a read of history.

Test: `test_a_new_read_of_the_past_is_of_the_new_history` in `tests/history/test_replaced_copy.py`.
