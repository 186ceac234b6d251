# hull-12: after the whole store is lost, a recovery onto its backup keeps erased values

State: open

Found by: the tester `hull`, a model, who saw that three tests had dropped this case.

Showed: The recovery is refused. With `--discard` it leaves the backup's old objects, and warns of them. 0.3.0 deleted
them.

Cause: The fix of loss-81 no longer takes equal records for proof that the backup is of the same history, and with the
trail lost nothing else proves it. The fix stays, since deleting the last copy of a commit is worse.

Fix: None was tried. A checkout could keep the marks of its rounds, or those of the backups that it has seen made.

Test: `tests/known_issues/test_open_erasures.py`.
