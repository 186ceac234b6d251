# other-45: after a spell of 403s, `follow` does no expiry for minutes

State: fixed

Found by: a tester, a model.

Showed: 80 s after 35 s of denials had ended, a record with a `keep` of 20 s was still there.

Cause: `rest_after` in `maintenance/waiting.py` takes one denial for keys that only read, and rests 64 times as long.

Fix: It rests so long only if the process has never written, its polls are not failing, and one more succeeds.

Cost: One poll after each denial, for keys that only read.

Test: `tests/maintenance/test_rest_after_denials.py`.
