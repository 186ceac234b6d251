# thin-04: a narrow process that saw lost commits goes on without them

State: fixed

Found by: a tester, a model, by reading.

Showed: After a rollback and `join --set-aside`, a process that had read a lost commit from a section read on at an earlier commit. A wide one raises `Diverged`.

Cause: What a process had seen counted only whole rounds. Thin ones were known only by their file, which had been moved.

Fix: What it has seen in a section counts too, for reads and for replies from `head`.

Test: `test_a_process_that_saw_lost_commits_does_not_go_on_in_the_copy_that_replaces_its_own`, in `tests/narrow/test_thin_rounds.py`.
