# hang-40: `serve --stdio` drops its calls if its output is a one-way socket

State: fixed

Found by: a tester, a model.

Showed: With ksh's pipes it answered nothing and exited 0. A named pipe that was opened both ways ended it too.

Cause: asyncio's `connect_write_pipe` takes an output that can be read for one that is closed.

Fix: Only a write-only pipe is given to it. A socket gets a socket's transport, and the rest go through a thread.

Cost: None.

Test: `test_it_answers_on_an_output_that_can_be_read` in `tests/cli/test_cli_serve.py`.
