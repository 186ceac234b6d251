# hang-37: concurrent puts do not get through a slow uplink beside other writers

State: fixed

Found by: a tester, a model.

Showed: On a link of 2 Mbit/s, beside two other writers, 100 concurrent puts of 2 MB in all were undecided after 45 s
and 6 to 13 MB of uploads.

Cause: By reading, `writer/posting.py` bounds a post by its count of writes and not by its bytes, so a large one is late
and is sent again.

Fix: A writer has at most a window of undecided bytes posted. That starts at 256 KiB, and becomes what the last bulky
post's speed would carry in 3 s. Cancellations and small writes with preconditions do not wait for it. On real processes
the 100 puts took under 20 s.

Cost: A process's first burst of over 256 KiB takes a round or two more.

Test: `tests/writer/test_stranded_writers.py`.
