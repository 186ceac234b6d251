# juniper-05: the prompts of `gc` and `rewind` said less than a yes agreed to

State: fixed

Found by: the tester `juniper`, a model. 0.3.0 has it too.

Showed: While others wrote, `gc` said "before commit 8" and dropped the history before 13. `rewind` said "1 commit" and undid six.

Cause: Each prompt gave the figures of a dry run as if they were limits.

Fix: They say what the commands do: `gc` drops all that is old enough when it runs, and `rewind` also undoes whatever is saved before it lands.

Not chosen: Holding them to the figures. A rewind cannot spare later commits, and an erasure can stop only at a base, which it makes as it runs.
Asking again would never end in a busy store.

Test: `test_the_prompts_of_gc_and_rewind_say_that_they_reach_later_commits`, in `tests/cli/test_cli_history.py`.
