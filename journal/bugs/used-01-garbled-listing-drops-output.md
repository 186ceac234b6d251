# used-01: a copy silently lacks output whose name one listing garbled

State: fixed

Found by: `tests/promises/test_every_failed_request.py`, once it recovered at an empty prefix.

Showed: `recover --to` exited 0, and `verify --bucket` then missed a job's output.

Cause: An object that a second listing did show counted as one that had come late, and was not copied.

Fix: Such objects are copied too, also by `backup` and `move`.

Test: `test_no_failed_request_changes_what_a_command_does[recover elsewhere]`.
