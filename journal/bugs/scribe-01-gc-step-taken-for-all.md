# scribe-01: `gc`, `job delete` and `leases --break` pass one step off as the whole call

State: fixed

Found by: a tester of the fixes, a model. 0.2.2 has it too.

Showed: The link dropped just after the command's first commit had landed. It exited 8, and `outcome` said "Saved", so nobody
repeated it. But `gc --keep-history 0` had erased nothing, `--remember` had not changed the setting, and a deleted job's output
was still in the bucket. A hung holder went on renewing a lock that `leases` showed as broken (scribe-08).

Cause: As in steps-01, each let one step's `OutcomeUnknown` out as the call's.

Fix: They raise `Unfinished`, and say to run the command again. None of them ends with a commit, so no id could settle it.

Cost: They exit 1 where they exited 8.

Test: `test_no_unknown_step_is_taken_for_the_whole_collection`, `test_a_commit_in_doubt_is_not_taken_for_the_whole_deletion` and
`test_a_commit_in_doubt_is_not_taken_for_the_whole_break`.
