# hang-52: a job whose result the server refuses as too large never ends

State: fixed

Found by: a tester, a model, on real processes.

Showed: A result of 3 MB behind a limit of 1 MiB kept its job running, and the runner took no other.

Cause: The upload raised `Unavailable`, which a job's completion waits out.

Fix: Three refusals in a row end an upload. For a commit's attachment that is `InvalidInput`, which fails the job and says why.

Cost: Such a commit exits 2, and no longer 7.

Test: `test_a_job_whose_result_is_too_large_fails_and_its_runner_goes_on`.
