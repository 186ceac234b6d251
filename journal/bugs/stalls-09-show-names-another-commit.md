# stalls-09: `show 9999` says that there is no commit 9998

State: fixed

Found by: a tester, a model.

Showed: That message, in a store with one commit.

Cause: The command first asked for the log after the commit before it.

Fix: The command first checks the number that it was given.

Test: `test_show_names_the_commit_that_it_was_asked_for`.
