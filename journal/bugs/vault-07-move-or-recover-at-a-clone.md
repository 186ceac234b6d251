# vault-07: `move` or `recover` at a clone of the server starts a second live store

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: A checkout of a healthy store was pointed at a clone of its server's disk. `put` was refused, but `move` and
`recover` exited 0, and then both stores saved the same `put --if-absent`. 0.2.2 has this too.

Cause: Only a write tested for a clone. These two compared just the anchor's date, which a clone shares.

Fix: Both make the same test first. `recover --to URL --force` skips it, and so does a dry run, which writes nothing.

Cost: Up to 3 s, in a checkout whose endpoint has changed. A recovery at a clone whose original still answers needs `--force`.

Test: `test_a_clone_is_not_moved` and `test_a_clone_is_recovered_only_by_force`, in `tests/copies/test_clones.py`.
