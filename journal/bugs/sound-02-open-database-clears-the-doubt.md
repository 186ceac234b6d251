# sound-02: a database that has just seen the bucket's date jump lets a delayed job start early

State: fixed

Found by: the tester `sound`, a model.

Showed: With the bucket's date 60 s ahead, and one put by a database that was open before, a delay of 120 s ended after
65.

Cause: `ahead_since` went by a time that ignores a jump for 30 s, so that round stated that the dates agreed.

Fix: It goes by the bucket's newest date. On real processes the job now starts after 121 s. A put by 0.3.0 still has that
effect, which is what remains of [cove-08](cove-08-wrong-date-vouches-for-itself.md).

Test: `test_a_date_that_is_ahead_shortens_no_delay_though_a_writer_has_only_just_seen_it_jump` in
`tests/jobs/test_job_clocks.py`.
