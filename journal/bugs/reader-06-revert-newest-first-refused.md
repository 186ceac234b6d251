# reader-06: reverting newest first is refused if the newer commit repeated a value

State: fixed

Found by: a tester, a model. 0.2.0 has it too, and 0.1.0 does not.

Showed: A second import repeated a row of a bad one. After `revert` of the second, that of the first exited 4 for that key.
`--skip-changed` reported the key as skipped, and left the bad value.

Cause: A revert does not write a key that its commit left as it was, and `history/later_writes.py` counted a write as undone
only if a revert wrote that key.

Attempt: A revert that writes those keys too gives a new version to every unchanged row of an import, which fails other
writers' `if_version` and wakes every watcher.

Fix: The search notes whose write to each key stands, and a revert's marker undoes all of its commit's writes that do.
Reverting a commit that changed no value now makes a commit with only the marker.

Cost: Outlines know only users' keys, so once a key is found rewritten with the same value, every later segment is read.
That was not timed.

Later: A revert that skipped every changed key wrote nothing, and so left its commit's repeated values standing. It now
writes the marker too, which `test_a_revert_that_skips_every_changed_key_still_undoes_its_repeated_values` shows.

Test: `test_commits_are_reverted_newest_first_though_the_newer_repeated_a_value` and the one after it.
