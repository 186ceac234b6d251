# job-51: a runner that hangs keeps its other jobs

State: open

Found by: a tester, a model.

Showed: A callable hung with the GIL. A command of 5 s beside it, with a timeout of 10 s, was still `running` 25 TTLs
later, beside an idle runner.

Cause: The renewer renewed every lease for as long as the runner's process was running.

Fix: Once the runner's loop has not run for ten TTLs, the renewer excludes the leases of its child processes from the
heartbeat, as a break does. Their keepers freeze them by the deadline, and others take them over. A runner that wakes
first takes them back.

Still open: Its other callables stay with it until their own timeouts, or for ever if they have none or are async jobs
behind a blocked loop.

Rejected: Giving up callables too, as 0.2.3 did. A thread cannot be frozen, so it would run beside its next attempt if
the call was only long, and nothing shows which thread has the GIL. Killing the runner would be safe for the store. But
that is the user's own program, and two sound jobs with calls that long could never finish in it.

Cost: A sound call that blocks the runner for over ten TTLs can cost the commands beside it an attempt.

Test: `test_the_commands_of_a_runner_that_hangs_are_taken_over_and_never_woken`, in
`tests/cli/test_cli_blocked_runners.py`. What is open is in `tests/known_issues/test_open_hung_runners.py`.

No fix keeps the other promises. Nothing tells a hang from a long call, so any bound ends some sound runner's jobs,
which must start only once while it lives. Timing out the async jobs that are held up would fail sound jobs, and their
retries would still wait for the code.
