# isle-08: a `serve` that is stopped during a write adds 2 s to every later command

State: fixed

Found by: a tester, a model.

Showed: Six `put`s in a row each took 2.6 s or more, in place of 0.5 s.

Cause: The fix of loss-67. The first command settled the write, but noted that only in its memory.

Fix: It leaves a flag under `settled/`.

Cost: Each write lists that folder.

Test: `test_a_stopped_servers_write_holds_up_only_the_first_process_after_it` in `tests/cli/test_rpc.py`.
