# tide-04: a removed mirror keeps erased values if a post reaches it late

State: fixed

Found by: a tester, a model.

Showed: Three writers were busy during `mirror remove`, and the mirror applied their posts 6 s late. A later erasure
exited 0, and the posts kept the value.

Cause: `maintenance/mirror.py` waits 2 s, empties the mirror once, and forgets it.

Fix: A removed mirror stays among the former ones, which every erasure empties. A [second pass](../second-passes.md)
empties it once more 16 minutes later, and only then forgets it.

Cost: If the mirror is closed to the store's keys by then, erasures ask for `mirror remove --force`. One whose bucket has
been deleted is forgotten.

Test: `tests/maintenance/test_second_passes.py`.
