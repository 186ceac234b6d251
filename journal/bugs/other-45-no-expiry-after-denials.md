# other-45: after a spell of 403s, `follow` does no expiry for minutes

State: open

Found by: a tester, a model.

Showed: 80 s after 35 s of denials had ended, a record with a `keep` of 20 s was still there.

Cause: `rest_after` in `maintenance/waiting.py` takes one denial for keys that only read, and rests 64 times as long.

Tried: No fix.

Left to try: Rest so long only if the process has never written, or end the rest once a denied read works again.

Test: In `tests/known_issues/test_open_stopped_upkeep.py`.
