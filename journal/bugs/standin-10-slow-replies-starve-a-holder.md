# standin-10: a holder whose replies are slow never catches up

State: fixed

Found by: a tester of the fixes, a model.

Showed: With replies of 1.2 s and two large writes a second, a finished job was never saved.

Cause: The part fix of extra-03 took any slow reply for a full link, and downloaded one object at a time.

Fix: It does so only while replies take three times as long as the quickest recent one.

Cost: A link that has been full for its last 48 replies is treated as in 0.2.0.

Test: `test_a_holder_whose_replies_are_only_slow_keeps_up_with_large_writes`, in `tests/replica/test_full_link.py`.
