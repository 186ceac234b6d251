# loss-66: by default on Amazon S3, a lease's generation is granted twice

State: fixed

Found by: a tester, a model.

Showed: `head` was put back. A second holder got the same generation, and two writers won one key.

Cause: Only a write that waits for its spare meets the spare of the round that it rivals.

Fix: Every store waits for spares by default, and `upgrade` turns that on in a store that 0.3.0 made.

Cost: A lone write takes two PUTs in a row. See [the default](../waiting-by-default.md).

Test: `test_a_new_store_waits_whatever_its_server_is_called` and
`test_an_upgrade_turns_the_wait_on_unless_it_was_turned_off_by_choice` (removed in 1a16e835), in `tests/replica/test_waiting_for_spares.py`.
