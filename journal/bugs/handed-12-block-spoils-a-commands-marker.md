# handed-12: A Python block under `lock` lets the command's later `env -i` steps past the fence

State: fixed

Found by: a model, while fixing handed-03.

Showed: A step of a command under `lock` took a lease of its own and started a program. The lock was then broken, and a
later step without `BUCKETLOG_FENCES` saved its write.

Cause: The program was noted in the marker of every lease that it ran under, the command's too. That marker ends with its
keeper's process id, which then matched no process.

Fix: Programs are noted only in the markers of blocks.

Cost: None known.

Test: `test_a_commands_step_is_fenced_though_its_environment_is_cleared[after a block]` in
`tests/leases/test_handed_on_work.py`.
