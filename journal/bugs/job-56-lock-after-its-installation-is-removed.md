# job-56: `lock` ends in a traceback if its command removes the installation

State: fixed

Found by: a tester, a model.

Showed: A deploy removed `.venv` and exited with 0. `lock` exited with 1.

Cause: Closing the database imports the modules of upkeep, and its failure replaced the command's result.

Fix: For every command, a failure to close only warns. Importing those modules early would have mended only this one
cause.

Cost: None.

Test: `test_a_command_that_removes_the_installation_keeps_its_status` in `tests/supervisor/test_lock_status.py`.
