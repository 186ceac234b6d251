# fetch-08: damage that a scan meets while fetching ahead is not repaired

State: fixed

Found by: seed 15 of `simulate --on-demand`, once smaller rounds had moved its timing.

Showed: A file of kept records was damaged, and every awaited scan that passed over it raised `Corrupt`. No answer was wrong.

Cause: An awaited scan, and a view's `fetch`, first read through the range to find what is lacking. That pass did not report damage, so no repair began.

Fix: It reports damage as every other read does.

Test: `test_damage_that_is_met_while_fetching_ahead_is_repaired`.
