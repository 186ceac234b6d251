# tide-04: a removed mirror keeps erased values if a post reaches it late

State: open

Found by: a tester, a model.

Showed: Three writers were busy during `mirror remove`, and the mirror applied their posts 6 s late. A later erasure
exited 0, and the posts kept the value.

Cause: `maintenance/mirror.py` waits 2 s, empties the mirror once, and forgets it.

Fix: Nothing was tried. The store could keep it among its former mirrors until no request can land, and have a
collection empty it then.

Test: `tests/known_issues/test_open_erasures.py`.
