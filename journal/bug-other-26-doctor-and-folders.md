# other-26: doctor and folders

State: open

Found by: the `connector` tester, a model.

Showed: `doctor` passes a policy that denies `output/` or `runners/`, so shared output is lost.

Cause: `bucket/doctor.py` does not try to write under those folders.

No fix has been made. Meanwhile: Compare yours with [the policies](../docs/storage.md).

Test: `test_doctor_notices_a_policy_that_denies_shared_output`, in `tests/known_issues/`, expected to fail.
