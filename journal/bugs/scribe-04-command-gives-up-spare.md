# scribe-04: one hung request, and a command ends with no spare

State: fixed

Found by: a tester, a model.

Showed: On Amazon S3, the spare's PUT hung, or was throttled for 3 s. `put` exited 0, and with `head` and that checkout
lost, `recover` lacked it.

Cause: A closing process waited 2 s, which is one try's timeout, and the pauses between tries went on doubling.

Fix: It waits 5 s, and meanwhile pauses for at most half a second.

Cost: While a spare cannot be stored, closing takes 5 s, not 2.

Test: `test_on_s3_closing_outlasts_a_hung_request_or_seconds_of_throttling` (removed in 1a16e835), in `tests/replica/test_spares.py`.

Limit: A longer fault is loss-50.
