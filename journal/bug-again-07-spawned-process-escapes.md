# again-07: a spawned process escapes its fence

State: open

Found by: the second tester of the fixes to fences, a model.

Showed: A `Process` that a block's thread spawns is not fenced, nor is a program that a spawned `Process` starts with
its own `env`.

Cause: Spawning hands on only the block's certain leases, and only in `os.environ`.

No fix has been made. Meanwhile: Spawn from the block itself, and keep the environment.

Test: `test_a_process_that_a_blocks_thread_spawns_is_fenced`, in `tests/known_issues/`, expected to fail.
