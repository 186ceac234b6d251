# again-07: a spawned process escapes its fence

State: fixed

Found by: the second tester of the fixes to fences, a model.

Showed: A `Process` that a block's thread spawns is not fenced, nor is a program that a spawned `Process` starts with
its own `env`.

Cause: Spawning hands on only the block's certain leases, and only in `os.environ`.

Fix: A spawned process gets what a program would. It wraps the standard library in turn, and gives its blocks' leases to
a program whose `env` lacks the variable.

Cost: None known.

Test: `test_ending_one_of_two_leases_refuses_its_work_and_no_other` in `tests/leases/test_handed_on_work.py`.
