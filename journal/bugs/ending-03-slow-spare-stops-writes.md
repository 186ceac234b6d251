# ending-03: a spare that is slow to read stops every write

State: fixed

Found by: a tester of the fixes, a model.

Showed: On MinIO, with 3 s added to reads of segments, a put by another checkout failed after 27 s.

Cause: The look at the last round's spare timed out after 2 s, and only slow reads of `head` made that limit grow.

Fix: A slow look makes it grow too.

Cost: None known.

Test: `test_a_spare_that_is_slow_to_read_stops_no_write`, in `tests/replica/test_spares.py`.
