# ci-09: a recovery takes a garbled read of its end mark for a late write

State: fixed

Found by: a run of CI.

Showed: After one page of HTML in place of the mark, it ended with `Conflict`.

Cause: `has_round_after` took any bytes but a mark's for a round.

Fix: Bytes that are neither are read again.

Test: `tests/recovery/test_garbled_end_marks.py`.
