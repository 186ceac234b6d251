# tide-07: combiners on demand that cannot fetch one file keep a full checkout from writing

State: open

Found by: a tester, a model.

Showed: Four busy writers on demand could not fetch one file of the snapshot. A full checkout, 100 ms further away, took
10 to 23 s to put a key of that file, or exited 7. Without the fault it took 1 s.

Cause: By reading, a combiner leaves out a write whose old record it lacks, and its own rounds go on. It gives its role
only to another process on demand, and the far writer loses each race for it.

Tried: No fix.

Left to try: Give the writer a guest's turn when its write cannot be judged.

Test: In `tests/known_issues/test_open_overruns.py`.
