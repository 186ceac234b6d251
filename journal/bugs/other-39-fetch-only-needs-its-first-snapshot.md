# other-39: `join --fetch-only` needed a snapshot that had been collected

State: fixed

Found by: a tester, a model.

Showed: With `head` lost, a current checkout on demand could not become a full one, and so could not recover.

Cause: `make_whole` read only the snapshot at which the copy stood.

Fix: If that is lost, it lists the bucket for snapshots at positions on the copy's own log, and builds on the newest
that is whole.

Cost: None.

Test: `test_it_can_become_a_full_checkout_without_head_once_its_snapshot_is_collected` in
`tests/on_demand/test_kept_runs.py`.
