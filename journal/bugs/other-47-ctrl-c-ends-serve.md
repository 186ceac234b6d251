# other-47: Ctrl-C ends the Node client's `serve`

State: fixed

Found by: a tester, a model.

Showed: A program that handled Ctrl-C could neither save nor release its lease.

Cause: `serve` is in the program's process group, and listened for SIGINT even if it was started with that ignored.

Fix: The client starts it with SIGINT and SIGHUP ignored, and `serve --stdio` leaves them so. A session of its own would
have taken the terminal from a credential helper that prompts.

Cost: None.

Test: `test_a_handler_of_ctrl_c_can_still_write` in `tests/docs/test_node_client.py`.
