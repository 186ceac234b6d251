# alarm-01: a signal handler's `TimeoutError` becomes `DiskError`, or is lost

State: open

Found by: a model, following a lead.

Showed: With a timer that raised it during blocking reads, 867 of 25,630 came out as `DiskError`. On demand, about 2%
were also swallowed. No answer was wrong.

Cause: `TimeoutError` is an `OSError`, and about fifty places in `local/` take any of those for the disk's.

Fix: None yet. Such an error has no `errno`, so each place could let it pass. A fix in one place would first need all of
them to share one handler.

Test: In `tests/known_issues/test_open_raw_errors.py`.
