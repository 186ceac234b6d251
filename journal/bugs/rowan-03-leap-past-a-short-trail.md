# rowan-03: `recover` can leap to a rival history though the trail is intact

State: open

Found by: the tester `rowan`, a model.

Showed: The first run replaced the checkout's records and exited 10. A second exited 0 without its writes, which stayed in `kept/`. 0.3.0 refused.

Cause: As larch-05, if the trail ends before the checkout's last commit and the rival's older segments are lost, or the rival has recovered.

Tried: The tester's patch closed its script. It came too late for the test suite, and is not adopted.

Test: none. There was no time to write one.
