# loss-02: an interrupted write lands on top of its signal handler's write

State: fixed

Found by: the core tester, a model.

Showed: A handler saved "stopped" and raised. The interrupted put of "running" landed afterwards.

Cause: While the handler runs, the interrupted call is still alive on the database's thread, so nothing counted it as
abandoned.

Fix: A blocking call knows the call that it is in the middle of. Its write waits for that call's commit, and that call
begins no other until the handler has returned (`writer/call/interruptions.py`).

Cost: A handler's write waits for the interrupted one, and is refused if that takes the whole timeout.

Test: `test_a_handlers_write_is_not_overtaken_by_the_one_that_it_interrupted` and
`test_an_interrupted_call_begins_no_write_until_its_handler_has_returned` in `tests/writer/test_interruptions.py`.
