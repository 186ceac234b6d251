# lead-15: a runner in a folder whose name is not UTF-8 spends every job's attempts

State: fixed

**Found by** a tester, a model, with no script. A developer, a model, then showed it on real processes.

**Showed.** `work` claimed a job three times, never started it, and exited 0. `lock` and `status --json` crashed.

**Cause.** Paths go into JSON, both for output and for the fences that a program is given.

**Fix.** `work` and `lock` refuse such a folder before they take anything, and JSON output escapes those bytes. A Python block
there still works, and raises if it starts a program.

**Test.** `test_a_folder_whose_name_is_not_utf_8_costs_no_job_its_attempts`.
