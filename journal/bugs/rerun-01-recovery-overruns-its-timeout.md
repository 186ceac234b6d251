# rerun-01: `recover` overruns a short timeout at a silent bucket

State: fixed

Found by: the case of hang-30, run again.

Showed: With `--timeout 1`, it took 4.7 s.

Cause: The look for an earlier try, which came with rows-05, always had 2 s.

Fix: It has at most a third of the timeout.

Test: `tests/recovery/test_recovery_time_limit.py`.
