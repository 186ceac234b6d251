# kauri-03: a backup takes an output's end for the whole output

State: fixed

Found by: the tester `kauri`, a model.

Showed: After an interrupted backup, a job was deleted during the next. That exited 0, but `verify --bucket` and `job logs`
failed there. In 0.3.0 `job logs` failed too.

Cause: The chunks that were needed came from the store's listing, and any object at the backup counted as copied. The
interrupted backup had left only `end`. A deletion that is under way can leave the same in the store.

Fix: Each `end` says how many chunks are needed, and only an object that was checked against the store counts. So the backup
goes on to a newer `head`.

Cost: One more pass if a job is deleted just before its output is listed, even if the backup had all of that.

Test: `tests/copies/test_deleted_output.py`.
