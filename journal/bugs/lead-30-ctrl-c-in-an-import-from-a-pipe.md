# lead-30: after Ctrl-C, a program that was importing from a silent pipe does not exit

State: partly fixed

Found by: a tester, a model.

Showed: `import_file(sys.stdin.buffer)` raised `KeyboardInterrupt`, but the program had not ended 30 s later, with the pipe
still open. So it was with `export` to a pipe that nobody read. The commands were not affected.

Cause: The exit waits for bucketlog's threads, and one was blocked on the caller's stream.

Attempt: Without that wait, Python aborts as it shuts down, since the thread holds the lock of `stdin`'s buffer.

Fix: `transfer/streams.py` reads a pipe or terminal only once it is readable, and looks for the order to stop meanwhile. An
export writes to one past its buffer, on a thread that the exit leaves behind.

Limit: The exit still waits for a read or write of any other object, such as a gzip or HTTP stream, whose descriptor does
not tell whether it would block. It also waits for a named pipe's other end to be opened.

Test: `test_ctrl_c_ends_a_program_whose_pipe_has_an_idle_other_end`.

Still open: Those waits are [hang-44](hang-44-ctrl-c-in-an-import-from-gzip.md). The test of this is in
`tests/known_issues/test_open_endless_waits.py`.
