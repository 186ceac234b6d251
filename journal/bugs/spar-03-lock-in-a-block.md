# spar-03: `lock` inside a Python lease's block stops its command in an outage of 17 s

State: open

Found by: the tester `spar`, a model.

Showed: It exited with 6 after 17.3 s of 503s, though the outer lease survived. 18 s is promised.

Cause: From reading: the command is held to the outer lease's deadline too, and only `lock`'s own renewals were brought
forward for tide-08.

Fix: None was tried. Renew a block's lease as often once it has started a program.

Test: none has been written yet.
