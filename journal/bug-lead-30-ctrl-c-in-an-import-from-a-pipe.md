# lead-30: after Ctrl-C, a program that was importing from a silent pipe does not exit

State: open

**Found by** a tester, a model, with no script. A developer, a model, then showed it on real processes.

**Showed.** `import_file(sys.stdin.buffer)` raised `KeyboardInterrupt`, but the program had not ended 30 s later, with the pipe
still open. The `import` command is not affected.

**Cause.** The exit waits for bucketlog's threads, and one is blocked in a read of the caller's stream.

**Attempt.** Without that wait, Python aborts as it shuts down, since the thread holds the lock of `stdin`'s buffer.

**Test.** `test_ctrl_c_ends_a_program_that_is_importing_from_a_silent_pipe`, expected to fail.
