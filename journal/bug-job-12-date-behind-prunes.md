# job-12: date behind prunes

State: open

Found by: the `suspects` tester, a model.

Showed: A job that ends while the bucket's date is far behind is pruned when the date is put right, so its id can run
again.

Cause: `jobs/attempt.py` counts the time for which a job is kept from the wrong date.

No fix has been made. Meanwhile: Stop runners while the bucket's date is wrong.

Test: `test_a_bucket_whose_date_is_behind_for_a_while_prunes_no_job`, in `tests/known_issues/`, expected to fail.
