# plain-03: a function that has returned fails if the disk is full just then

State: partly fixed

Found by: a tester, a model.

Showed: With the checkout's disk full for 4 s, a `"module:name"` job did its work, ended `failed`, and saved nothing.

Cause: Its process tried once to write the result's file.

Fix: It waits for room, for 30 s.

Cost: That counts towards its `timeout`. After 30 s the attempt still fails, with the disk's error: waiting without end
would keep the job from runners that have room (hang-15).

Test: `test_a_function_that_returns_while_the_disk_is_full_keeps_its_result` in `tests/jobs/test_job_children.py`.

Still open: After 30 s of a full disk, a function that has done its work still fails. Nothing more was tried. Its result
could go through a pipe. The test of this is in `tests/known_issues/test_open_sound_jobs.py`.
