# job-23: order under a limit

State: open

Found by: the `jobs` tester, a model.

Showed: Under a `limit`, a job from a checkout that is behind can run before one that was submitted earlier.

Cause: `jobs/holds.py` orders turns by the last commit that the submitter had read, and not by the commit that submits.

No fix has been made. Meanwhile: Use `after` where order matters.

Test: `test_turns_under_a_limit_follow_the_order_of_submission`, in `tests/known_issues/`, expected to fail.
