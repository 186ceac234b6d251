# wrong-28: `pip install -U` keeps the old code

State: fixed

Found by: the `earlier` tester, a model.

Showed: It exited 0 and installed nothing.

Cause: Two releases both had version 0.1.0.

Fix: This one is 0.2.0.

Cost: None known.

Test: `test_the_version_is_the_changelogs_newest_and_above_every_earlier_release` in `tests/docs/test_docs_version.py`.
