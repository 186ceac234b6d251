# admin-12: `recover --dry-run` can leave its checkout diverged

State: fixed

Found by: a tester, a model.

Showed: After a dry run, a checkout of a backup exited 10. A dry run of `--to --force` at a rehearsal's backup gave a
production checkout the rehearsal's records, and the `recover` that its next error advised put them in the store.

Cause: A recovery's survey brings the local copy as far as the bucket's remains lead, and a dry run is that survey.

Fix: A dry run, and so the one before the prompt, surveys in a temporary copy that shares the checkout's tables.

Cost: What it salvages is applied again by the real run. A real run that refuses or is killed still leaves the copy
advanced.

Test: `tests/copies/test_recovery_surveys.py`, the first two.
