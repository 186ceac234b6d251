# hang-28: root in a checkout

State: open

Found by: the `field` tester, a model.

Showed: A command that root runs in another user's checkout can leave files that stop its runner.

Cause: Folders under `.bucketlog/` are made on first use, by whoever runs the command.

No fix has been made. Meanwhile: Run commands as the owner, or `chown -R` afterwards.

Test: `test_a_command_run_as_root_leaves_nothing_that_the_checkouts_owner_cannot_write`, in `tests/known_issues/`,
expected to fail.
