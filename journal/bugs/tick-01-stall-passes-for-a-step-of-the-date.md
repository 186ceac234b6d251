# tick-01: a stall between two readings of the clock passes for a step of the date

State: fixed

Found by: a developer, a model, after `test_a_rule_needs_agreement_and_then_its_records_go` failed in CI.

Wrong guess: That load had failed that test. It failed 3 runs of 3 on a quiet machine too. Its fixture made records old
by letting both dates leap ten minutes in one boot of one checkout, which the third fix of
[loss-72](loss-72-two-dates-ahead-expire-records.md) rightly sees through. The fixture now writes in an earlier boot.

Showed: Only in a unit test. Slow replies passed for no step, but a stall of 10 s within `note_reply` did. For an hour,
that could make records expire late by as much.

Cause: The bucket's date, the machine's and the boot clock are read one after another, and were taken for one moment.

Fix: They are read again if that took over a second.

Cost: One more reading of the boot clock for each reply.

Test: `test_neither_slow_replies_nor_stalls_of_the_process_pass_for_a_step_of_the_dates` in
`tests/bucket/test_s3_clock.py`.
