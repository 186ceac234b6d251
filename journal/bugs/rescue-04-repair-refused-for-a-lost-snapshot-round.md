# rescue-04: a repair is refused for a lost write, though the lost round held no commit

State: open

Found by: a tester of the fixes, a model.

Showed: A checkout of 0.2.0 ran `snapshot`, a recovery lost that round, and the checkout caught up. Later its
`state/log` was wholly damaged. This release exits 10 with "The bucket has lost a write that this checkout saved",
where 0.2.0 repairs the copy.

Cause: A wiped copy is now checked against `owed`, which also notes rounds with no commit, and stays once the copy has
passed it. The tables of 0.2.0 name no position that would show that it had.

Why it is open: No fix was tried. `owed` does not say whether its round held a commit, and the bucket has lost that
round, so this looks just like a lost write. Undoing the check would let reads pass a lost write, which is worse.

Test: `tests/known_issues/test_open_recovery_refusals.py`.
