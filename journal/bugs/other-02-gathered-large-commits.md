# other-02: gathered large commits

State: fixed

Found by: the `core` tester, a model.

Showed: Of many commits of over 2,000 keys that a process starts at once, some are refused.

Cause: Each takes a round of its own, and its timeout runs while it waits for the others.

Fix: A process has four such commits under way. The rest wait in a line, as writes past 2,000 do, and their timeouts
start at their turn (`writer/commit.py`).

Cost: At most four of them are prepared and uploaded at once.

Test: `test_gathered_large_commits_are_all_saved`, in `tests/writer/test_starvation.py`.
