# undo-02: `revert --by-field` overwrites a later write of the same value

State: fixed

Found by: a model that tested the command, before its release.

Showed: A runner put `"v2"`, and then a person did. The revert put `"v1"` back, and did not list the key.

Cause: The log holds values, so the second write seemed to have changed no field.

Fix: A write that changed nothing stands whole, and its key is listed. One that changed other fields still cannot be told from one that left this field alone, as the manual says.

Test: `tests/history/test_revert_many.py`.
