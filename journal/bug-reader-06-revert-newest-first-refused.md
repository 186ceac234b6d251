# reader-06: reverting newest first is refused if the newer commit repeated a value

State: open

Found by: a tester, a model. 0.2.0 has it too, and 0.1.0 does not.

Showed: A second import repeated a row of a bad one. After `revert` of the second, that of the first exited 4 for that key.
`--skip-changed` reported the key as skipped, and left the bad value.

Cause: A revert does not write a key that its commit left as it was, and `history/later_writes.py` counts a write as undone only
if a revert wrote that key.

Attempt: A revert that writes those keys too passes the test. But it then gives a new version to every unchanged row of an
import, which fails other writers' `if_version` and wakes every watcher. Two tests
of its counts failed. Reading the revert's marker instead would search every round, since outlines know only users' keys, and a
commit that changed nothing leaves no marker.

Test: `test_commits_are_reverted_newest_first_though_the_newer_repeated_a_value`, in `tests/known_issues/`, expected to fail.
