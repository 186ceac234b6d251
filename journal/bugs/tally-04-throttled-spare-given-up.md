# tally-04: a second of throttling leaves a round with no spare for good

State: fixed

Found by: the tester who recorded load, a model.

Showed: The writer lived on for 11 s and closed, and `recover` lacked its put.

Cause: The upload stopped after four tries, which took half a second.

Fix: It goes on for about an hour, and once more at once when the database closes.

Cost: While such PUTs fail, one every 3 s from each process that owes a spare, and closing takes 2 s.

Test: `test_on_s3_a_passing_fault_leaves_no_round_without_a_spare` (removed in 1a16e835), in `tests/replica/test_spares.py`.
