# plain-03: a function that has returned fails if the disk is full just then

State: fixed

Found by: a tester, a model.

Showed: With the checkout's disk full for 4 s, a `"module:name"` job did its work, ended `failed`, and saved nothing.

Cause: Its process tried once to write the result's file.

Fix: It waits for room, for 30 s.

Cost: That counts towards its `timeout`. After 30 s the attempt still fails, with the disk's error: waiting without end
would keep the job from runners that have room (hang-15).

Test: `test_a_function_that_returns_while_the_disk_is_full_keeps_its_result` in `tests/jobs/test_job_children.py`.

Second fix: It waits without limit while not even a byte can be written, since its runner then offers the job to others
(plain-04). Only a result that is too large for the room that there is still fails, as a command's would. The test is
`test_a_function_waits_for_as_long_as_the_disk_is_quite_full`, in the same file.
