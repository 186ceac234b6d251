# sallow-01: a write that first settles a killed process's write can overrun its timeout

State: open

Found by: the tester `sallow`, a model.

Showed: It took 12.1 to 12.6 s, with a timeout of 10. 0.3.0 does so too.

Cause: After that wait it is given at least half of the timeout.

Tried: No fix.

Test: none. There was no time to write one.
