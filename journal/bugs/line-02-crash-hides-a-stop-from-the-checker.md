# line-02: the simulation forgot that a runner had been stopped, if it then crashed

State: fixed

Found by: the simulation, in plain seeds 482 and 866 at 8c551959. It is a bug of the simulation, and not of the store.

Showed: "needless start". In both seeds the runner had been told to stop, stopped its job, and committed that 2.2 to 2.5 s later. Another runner then started the job, as it should.

Cause: The checker excuses a runner from its stop until `work` ends. That span was recorded in a `finally`, which a crash does not run. What was left covered one second from the stop,
and the runner had renewed the lease after that. In seed 482 the crash came 0.2 s after the commit. In seed 866 `work` was still waiting for another job that could not be stopped.

Wrong guesses: the line, lasting losses, and finished jobs' wait for their runners. None had a part.

Fix: A crash records the same span. The checker is unchanged, and a runner that was not told to stop has no more excuse than before.

Test: `test_a_stopped_runner_is_on_record_as_stopped_until_it_crashes`, in `tests/lab/simulation/test_found_bugs.py`.
