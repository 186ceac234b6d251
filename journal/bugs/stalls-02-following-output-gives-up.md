# stalls-02: `job logs -f` gives up in an outage

State: open

Found by: a tester, a model.

Showed: It exited, though the job ran on.

Cause: A read that fails for one timeout ends the following.

Tried: No fix.

Left to try: Try again, as `watch` does.

Test: In `tests/known_issues/test_open_overruns.py`.
