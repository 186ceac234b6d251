# closing-04: `recover --to` keeps erased values if its checkout slept through the erasure

State: open

Found by: a tester of the last fixes, a model.

Showed: After an erasure and a loss of `head`, a checkout that was behind recovered onto a backup, or a place that the
store had moved from. It exited 0, and the value was in objects of the live prefix. No record came back.

Cause: By the code, the fixes of operator-04 and rescue-03 take the history's start from the checkout before the
salvage, and from indexes. With `head` gone, neither shows the erasure.

Why it is open: It was found too late for a fix to be tried.

Test: `tests/known_issues/test_open_erasure_bugs.py`.
