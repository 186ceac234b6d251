# loss-64: by default on Amazon S3, a saved write is lost with `head`

State: fixed

Found by: a tester, a model.

Showed: `put` exited 0 while its spare got 503s. Its checkout and `head` were then lost, and `recover` exited 0 without the
write.

Cause: A store on Amazon S3 did not wait for spares, for the sake of speed.

Fix: Every store waits for spares by default, and `upgrade` turns that on in a store that 0.3.0 made.

Cost: A lone write takes two PUTs in a row. See [the default](../waiting-by-default.md).

Test: `test_a_new_store_waits_whatever_its_server_is_called` and
`test_an_upgrade_turns_the_wait_on_unless_it_was_turned_off_by_choice` (removed in 1a16e835), in `tests/replica/test_waiting_for_spares.py`.
