# wake-01: runners that lack a library use up a job's attempts

State: partly fixed

Found by: the tester `wake`, a model.

Showed: A module's first line imported a library that three idle runners lacked. The job had failed before the runner
that had it came up. 0.3.0 finished it.

Cause: The fix of job-50 counts any start of a module's body as a run of its code. That fix stays, since code that runs
too often is worse than a job that fails and says why.

Fix: After a failed import, `jobs/runner/loading.py` reads the statements that the job's own modules have run. Imports,
definitions and set-up through the standard library use no attempt, even with `attempts = 1`. Any doubt uses one.

Rejected: Looking for the imports before running anything. A call such as `findspark.init()` can make a later import
work, and a wrong guess would keep a sound job from ever running.

Cost: An installed library's own top level can run on every try, as in 0.3.0. So can code that no call names, such as a
base class's `__init_subclass__`.

Test: `tests/jobs/test_job_loading.py`, and `test_runners_that_lack_a_library_leave_its_job_to_one_that_has_it` in
`tests/cli/test_cli_verdicts.py`.

Still open: A module that makes any other call before the failed import uses an attempt. No fix exists that also keeps
to `attempts`: that call may be what makes the import work, so a runner must make it to learn that it lacks the library,
and it may equally be the job's work. The test of this is in `tests/known_issues/test_open_job_terms.py`.

Left to try: That argument covers only the first runner's attempt. The attempt could name the missing library, so that
other runners which cannot find it leave the job alone for a while. That would not help with `attempts = 1`. It was
not built, since a runner cannot tell that it lacks a library which the module's own call puts on the path. One sound
machine would then leave the job alone for another's failure, and under `--until-idle` exit without running it.
