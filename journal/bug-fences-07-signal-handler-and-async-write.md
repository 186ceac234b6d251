# fences-07: an interrupted async write lands on its signal handler's write

State: open

Found by: the tester of the fixes to fences, a model.

Showed: An async write that a signal interrupts can land after the handler's own blocking write.

Cause: By reading: `writer/order.py` knows only of an interrupted blocking call.

No fix has been made. Meanwhile: Write after `asyncio.run` has returned.

Test: none. It is a race among several writers at S3's latency, and has not been staged in a test.
