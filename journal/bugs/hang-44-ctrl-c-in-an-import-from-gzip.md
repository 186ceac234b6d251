# hang-44: Ctrl-C does not end a program that imports from an idle gzip stream

State: open

Found by: a tester, a model.

Showed: The program had not ended 25 s later. The same goes for an HTTP stream, and a named pipe whose other end is not
open.

Cause: What [lead-30](lead-30-ctrl-c-in-an-import-from-a-pipe.md) left: the exit waits for the import's thread, and
`transfer/streams.py` can stop a read only of a plain pipe.

Tried: Nothing since the attempt of lead-30.

Left to try: Read other streams on a thread that the exit can leave behind. It must not hold the lock of a standard
stream's buffer, or Python aborts.

Test: In `tests/known_issues/test_open_endless_waits.py`.
