# stalls-01: in an outage, `job wait -w` and `lock -w` outlast their limit

State: open

Found by: a tester, a model.

Showed: With `-w 10`, `job wait` took 40 s and `lock` 34 s.

Cause: A read that has begun gets the whole `--timeout`, whatever is left of `-w`.

Tried: No fix.

Left to try: One deadline for each call.

Test: In `tests/known_issues/test_open_overruns.py`.
