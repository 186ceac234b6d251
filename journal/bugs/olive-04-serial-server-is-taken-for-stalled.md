# olive-04: a server that stores one PUT at a time, slowly, is taken for stalled

State: open

Found by: the tester `olive`, a model, on a mock gateway. It came with the fix of hazel-03.

Showed: At 25 and 50 kB/s, a put of 1 MB exited 7 at its timeout of 30 s. Before, it was saved in 65 to 87 s.

Cause: The small writes that test the bucket queue behind the upload's own tries, while reads are prompt. A stalled disk looks the same.

Tried: No fix. The call keeps to its timeout and tells the truth, so that of hazel-03 stays.

Test: In `tests/known_issues/test_open_stalled_uploads.py`.
