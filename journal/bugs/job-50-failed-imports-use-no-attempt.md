# job-50: a module that fails at an import runs more often than its attempts

State: fixed

Found by: a tester, a model.

Showed: A module sent mail at its top level and then failed at an import. It ran 5 times of 3 allowed, and the job
stayed `pending`.

Cause: A failed import counted only with `attempts = 1` (job-11).

Fix: Every failed import that ran any code uses an attempt. It is `stopped` while attempts are left, and the last one
fails. The runner then leaves the name to others for the whole five minutes, where it first waited 4 s.

Cost: Nothing tells work from harmless set-up (see job-11). So a runner that lacks a library uses an attempt every five
minutes, and fails a job that no other runner takes in ten. Three new runners that lack it do so at once.

Test: `test_failed_imports_run_a_module_no_more_often_than_its_attempts`, in `tests/cli/test_cli_verdicts.py`.
