# alarm-01: a signal handler's `TimeoutError` becomes `DiskError`, or is lost

State: partly fixed

Found by: a model, following a lead.

Showed: With a timer that raised it during blocking reads, 867 of 25,630 came out as `DiskError`. On demand, about 2%
were also swallowed. No answer was wrong.

Cause: `TimeoutError` is an `OSError`, and about fifty places in `local/` take any of those for the disk's.

Fix: Such an error has no `errno`. The reads of tables, of pieces and of the state now let it pass, as does `disk_errors`.

Test: `test_a_signal_handlers_timeout_error_comes_out_of_a_read_unchanged` in `tests/api/test_raw_errors.py`.

Still open: The places that ignore a failing disk, such as the look for indexes, still lose it. Each could call
`raise_if_interruption`. The test of this is in `tests/known_issues/test_open_raw_errors.py`.
