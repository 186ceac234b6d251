# handed-05: In a block's program, `db.unfenced()` does not reach pools or threads

State: fixed

Found by: a tester, a model.

Showed: A block started a program and raised. Pools and threads that the program started in `db.unfenced()` were
refused. For a forked `ProcessPoolExecutor` that was new since 0.2.0.

Cause: A worker keeps the program's `BUCKETLOG_FENCES`, and its work had no way to say that it had opted out.

Fix: Work for a process pool names the stores that it has opted out on, which lifts the blocks that its worker
inherited. A bare thread and a pool's initializer are still fenced, as they may serve the block's work too.

Cost: A worker that gets such work loads bucketlog, and has the standard library wrapped.

Test: `unfenced_pool_in_a_program`, `unfenced_spawned_pool_in_a_program` and `lease_inside_unfenced` in
`tests/leases/test_wrapped_library.py`.

Fixed in 0.3.0: Such a thread is now treated as it would be in the holder. It may serve anyone, so a
[loss](../failing-safe.md) refuses it, and an exception does not.
`test_a_thread_that_a_blocks_program_starts_unfenced_is_refused_only_after_a_loss` is in
`tests/leases/test_unlabelled_programs.py`.
