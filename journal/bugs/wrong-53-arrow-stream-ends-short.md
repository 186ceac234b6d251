# wrong-53: an Arrow stream ends normally after an error

State: fixed

Found by: a tester, a model.

Showed: It raised once, and then ended at 50,048 of 100,000 rows.

Cause: pyarrow was given a plain generator.

Fix: Its batches go through `all_of`, like a scan's other iterators. A first try wrapped the whole generator as one
group, whose failure `all_of` does not see.

Cost: None.

Test: `test_an_arrow_stream_that_has_failed_keeps_failing` in `tests/queries/test_retried_scans.py`.
