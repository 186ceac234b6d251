# leak-20: a move to another server leaves values in the old server's mirror

State: fixed

Found by: a tester, a model.

Showed: After the move an erasure exited 0, and the value could still be read in that mirror.

Cause: The mirror's URL then means a bucket on the new server, and nothing emptied the old one.

Fix: The move empties the old server's mirrors once the new place is open. It names any that does not answer.

Cost: Such a move ends 2 s later. Writes are not paused for that.

Test: `test_a_move_to_another_server_empties_the_old_servers_mirror`, in `tests/mirror/test_mirrors_left_behind.py`.
