# hang-44: Ctrl-C does not end a program that imports from an idle gzip stream

State: partly fixed

Found by: a tester, a model.

Showed: The program had not ended 25 s later. The same goes for an HTTP stream, and a named pipe whose other end is not
open.

Cause: What [lead-30](lead-30-ctrl-c-in-an-import-from-a-pipe.md) left: the exit waits for the import's thread, and
`transfer/streams.py` can stop a read only of a plain pipe.

Fix: A stream whose descriptor is a pipe, a socket or a terminal is read on a thread that the exit leaves behind. That thread
refers to `sys.stdin`, so that Python does not close it while it is locked, and abort.

Cost: A thread is started for each read of such a stream.

Test: `test_ctrl_c_ends_a_program_that_imports_from_an_idle_gzip_stream` in `tests/transfer/test_transfer_processes.py`.

Still open: A program that closes that stream, as a `with` does, waits for the read's lock. The exit also waits for a stream with
no descriptor, an export to a wrapped pipe, and the opening of a named pipe. The test of this is in
`tests/known_issues/test_open_endless_waits.py`.

Left to try: A blocking call could read on its caller's thread, where Ctrl-C ends the read itself.
