# other-26: `doctor` passed a policy under which jobs' output was lost

State: fixed

Found by: the `connector` tester, a model.

Showed: With the first release's policy, which lacks `output/` and `runners/`, every check was ok.

Cause: `doctor` wrote only under `probe/`.

Fix: It writes and deletes one object in each folder that a writer needs.

Cost: Twelve more requests.

Test: `test_a_policy_that_lacks_a_folder`, in `tests/bucket/test_s3_diagnosis.py`.
