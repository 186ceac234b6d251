# other-17: no snapshot from short commands

State: open

Found by: the `suspects` tester, a model.

Showed: A store that only short commands use gets no snapshot on a slow link.

Cause: A command gives upkeep 5 s (`maintenance/maintainer.py`), and the next one starts the upload afresh.

[Layers](../layered-snapshots.md) narrow it: a large store that grows by small writes now gets one for each 2 MiB. A base, a large
merge or the layer of a large write may still take too long. A command may spend only 5 s on upkeep, so resuming the upload would not do where one part takes
longer, as in the test. That needs uploads in pieces, or a process that outlives its command. Meanwhile: Run `snapshot`, or keep `follow` running.

Test: `test_short_commands_alone_get_a_snapshot_made_on_a_slow_link`, in `tests/known_issues/`, expected to fail.
