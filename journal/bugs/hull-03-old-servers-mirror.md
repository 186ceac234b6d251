# hull-03: the old server's mirror keeps an erased value

State: fixed

Found by: a tester, a model.

Showed: An erasure exited 0 and left the value there, after a recovery on another server, or after a move that a
checkout from before `mirror set` had finished.

Cause: The fix of leak-20 covered only moves, and read the mirror's URL from the local copy.

Fix: A recovery without `--force` empties them too. A mover whose copy is behind builds the records of the last `head`,
and warns if it cannot. A recovery that is killed between its opening and this step still leaves the mirror, as in
hull-11.

Cost: Such a recovery ends 2 s later. Such a mover downloads the records, after writes have resumed.

Test: `test_a_checkout_that_never_saw_the_mirror_empties_it_when_it_finishes_a_move` and
`test_a_recovery_on_another_server_empties_the_mirror_unless_the_original_may_use_it`, in
`tests/mirror/test_mirrors_left_behind.py`.
