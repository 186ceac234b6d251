# undo-01: `revert --author` leaves damage that a rewind has brought back

State: fixed

Found by: a model that tested the command, before its release.

Showed: An operator rewound past a runner's damage, undid that rewind to get others' writes back, and ran `revert --author`. It said that nothing was left to revert, and skipped no key. The records stayed bad.

Cause: Each rewind counted as someone else's write, which stands.

Fix: The revert follows only the commits that are in effect, which the list of lineages gives.

Test: `tests/history/test_revert_many.py`.
