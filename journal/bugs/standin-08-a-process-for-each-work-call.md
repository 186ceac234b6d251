# standin-08: dismissed stand-ins pile up

State: fixed

Found by: a tester, a model.

Showed: 30 brief calls of `db.work` had 9 stand-ins at once, which took 231 MB and over 6 s of CPU.

Cause: Each loaded all of bucketlog before it saw that it was dismissed. It came with the fix to job-10.

Fix: A bare interpreter first waits half a second, and leaves if the runner hangs up. The same loop then had one at a
time, of 8 MB.

Cost: Each call that runs a callable still starts that interpreter.

Later: The [renewer](../renewer.md) has replaced the stand-in.

Test: `test_a_renewer_ends_with_its_runners_database`, in `tests/cli/test_cli_renewer.py`.
