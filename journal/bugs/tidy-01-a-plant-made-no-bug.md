# tidy-01: a planted bug no longer made a bug, so the search before a release failed

State: fixed

Found by: `.ci/release`.

Showed: 100 seeds did not catch `reads_do_not_wait_for_an_answered_write`.

Cause: The plant emptied `OwedRound.add`. Since f0e779b3 an answer's round is noted by `OwedRound.succeed`, which renames the file itself, so reads still waited. The search had not grown blind.

Fix: The plant has `OwedRound.highest`, which every read asks, say that nothing is owed. It no longer depends on who notes the round.
Seeds 6, 11 and 17 of the first 18 catch it. Emptying both `add` and `succeed` is caught by the same three.

Test: `test_the_simulation_catches` in `tests/lab/planted/test_planted_bugs.py`.
