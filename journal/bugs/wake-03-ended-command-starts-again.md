# wake-03: a command that has ended in a hung runner starts again

State: open

Found by: the tester `wake`, a model.

Showed: A command exited with 0 while an async job blocked the loop for 14 TTLs. It ran a second time.

Cause: Since the fix of job-51, the renewer gives up every command after ten TTLs, even one that has ended. That fix
stays, since a job that hangs for ever past its timeout is worse. With `attempts = 1` it ran once.

Fix: None was tried. The renewer's program could save the end of such a command.

Test: none. A first draft did not show it as the tester's script does, and has not been traced.
