# gale-07: a paused recovery that is then refused leaves an erased value under `heads/`

State: fixed

Found by: a tester, a model.

Showed: Of two recoveries onto a backup, one was paused as it kept the old `head`. The other finished, and erased. The
first then stored its copy, and exited 4.

Cause: A refused recovery took back only its snapshot and its origin.

Fix: It also takes back the copies that it made at its own place, if the history there now begins after them.

Cost: One more request for such a recovery.

Test: `tests/maintenance/test_second_passes.py`.
