# loss-33: from a non-blocking pipe, `put` stored half its input

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** `put k - --string` exited 0 with the first half. `import -` crashed.

**Cause.** A read that would block was taken for the end.

**Fix.** Both read through `read_some`, which waits for the pipe.

**Cost.** None known.

**Test.** `test_put_reads_a_non_blocking_pipe_to_its_end` and `test_non_blocking_pipes_carry_every_record`.
