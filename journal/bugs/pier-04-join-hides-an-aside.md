# pier-04: a join in a copy that was set aside hides it

State: fixed

Found by: the tester `pier`, a model.

Showed: An export there advised `join --fetch-only`, which made an empty checkout inside the copy. Later exports read
that.

Cause: `join` took the folder for a workspace.

Fix: It refuses such a folder.

Test: `tests/api/test_joining_an_aside.py`.
