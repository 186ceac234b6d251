# tide-07: combiners on demand that cannot fetch one file keep a full checkout from writing

State: fixed

Found by: a tester, a model.

Showed: Four busy writers on demand could not fetch one file of the snapshot. A full checkout, 100 ms further away, took
10 to 23 s to put a key of that file, or exited 7. Without the fault it took 1 s.

Cause: By reading, a combiner leaves out a write whose old record it lacks, and its own rounds go on. It gives its role
only to another process on demand, and the far writer loses each race for it.

Fix: In a calm log, a combiner whose fetch has stalled for a second gives the writer a guest's turn. On the virtual
bucket, 30 such puts each took under 3 s.

Cost: A turn that is not used holds up others for 2 s. That combiner then gives none for 20 s.

Test: `tests/writer/test_stranded_writers.py`.
