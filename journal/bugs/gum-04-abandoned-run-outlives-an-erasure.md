# gum-04: a checkout on demand keeps erased values after it gave up a way past a base

State: fixed

Found by: the tester `gum`, a model, by reading.

Showed: A laptop slept through three bases, of which the second was thinned out. After it woke, a value that had been deleted meanwhile stayed in a file under `shelves/`, through an erasure and a purge.

Cause: It sorted the log before the first base into a run, then found the gap under the later layers, and started again from the newest snapshot in the same folder.
No list named that run, and a copy that rests on the newest base has nothing to fold.

Fix: It checks every leg before it writes any run.

Test: `test_it_keeps_nothing_of_a_way_past_a_base_that_it_had_to_give_up`, in `tests/on_demand/test_waking.py`.
