# apis-10: a very large commit that repeats a key corrupts the store's digest

State: partly fixed

Found by: a tester, a model.

Showed: `put=` was a multi-dict of 50,000 keys that repeated one. `get` gave the first value and a scan gave both. The
next write of that key was saved with a wrong digest, after which `verify` and `snapshot` failed in every checkout.

Cause: `build_request` took a mapping's keys to be distinct. A commit in pages keeps both, and its readers disagree on
which counts.

Fix: `build_request` keeps the last value of each key, as small commits did. A store whose digest 0.2.0 has already
spoilt is not mended: export it, and import it into a new one.

Cost: A set of each commit's keys.

Test: `test_a_very_large_commit_keeps_the_last_value_of_a_key_that_its_mapping_repeats`, in
`tests/api/test_unusual_programs.py`.

Still open: A store that has such a commit is not mended. The test makes the commit with this release's writer, after
which a snapshot fails on the repeated key. Nothing more was tried. `upgrade` could detect such a store, and say how to
export it. The test of this is in `tests/known_issues/test_open_spoilt_stores.py`.

Checked: Stores in which 0.1.0 or 0.2.3 made such a commit upgrade, verify and take snapshots.
