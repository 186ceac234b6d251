# fences-07: an interrupted async write lands on its signal handler's write

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: An async write that a signal interrupted could land after the handler's own blocking write.

Cause: `writer/call/interruptions.py` knew only of an interrupted blocking call.

Fix: A blocking write first settles the writes that its thread's event loop has sent to the same checkout. One that is
cancelled so, and whose task goes on, is sent again. See third-01 for the limit.

Cost: Such a blocking write takes a round more.

Test: `test_a_handlers_blocking_write_settles_the_async_one_that_it_interrupted`, in
`tests/writer/test_interruptions.py`.
