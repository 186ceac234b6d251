# other-02: gathered large commits

State: open

Found by: the `core` tester, a model.

Showed: Of many commits of over 2,000 keys that a process starts at once, some are refused.

Cause: Each takes a round of its own, and its timeout runs while it waits for the others.

No fix has been made. Meanwhile: Make them one after another.

Test: `test_gathered_large_commits_are_all_saved`, in `tests/known_issues/`, expected to fail.
