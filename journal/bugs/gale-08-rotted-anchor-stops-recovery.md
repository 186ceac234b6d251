# gale-08: on MinIO, a rotted anchor stops `recover`

State: fixed

Found by: a tester, a model.

Showed: It exited 7, and no `--without` helped.

Cause: A listing that lacks the anchor is believed only if a read finds none, and that read always failed.

Fix: The error names the anchor for `--without`. A recovery or a move then overwrites it, as a collection does.

Cost: That waits out one timeout.

Test: `tests/copies/test_recovery_evidence.py`.
