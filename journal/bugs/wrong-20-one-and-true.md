# wrong-20: the arguments `1` and `true` count as the same job

State: fixed

Found by: the tester `leads`, a model.

Showed: A second submission of an id with `{"force": true}` exited 0, and the job kept `{"force": 1}`.

Cause: The decoded arguments were compared with Python's `==`.

Fix: They are compared as JSON.

Cost: None known.

Test: `test_a_number_and_a_boolean_are_different_arguments` in `tests/jobs/test_job_failures.py`.
