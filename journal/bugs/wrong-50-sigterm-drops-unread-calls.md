# wrong-50: after SIGTERM, `serve` drops the calls past its first 256

State: fixed

Found by: a tester, a model.

Showed: Of 600 puts that were sent before the signal, most got no reply.

Cause: It stopped reading at once, with calls still in its buffer and the kernel's.

Fix: `Input.end` takes what the kernel holds, and ends the input there. A file is read to its end.

Cost: None.

Test: `test_sigterm_leaves_no_call_that_was_sent_unanswered` in `tests/cli/test_cli_serve.py`.
