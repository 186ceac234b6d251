# owed-06: in a PID namespace that sees the outer /proc, a runner has no stand-in

State: fixed

Found by: a tester, a model.

Showed: Under `unshare --pid --fork`, a runner's only callable kept the GIL for four TTLs, and a second runner started it again.

Cause: The stand-in looks its runner up in `/proc` by its process id, which there names another process. So none was started.

Fix: The runner also gives the id that `/proc/self` names, and the stand-in looks that up. It sends no signals, so the outer id
is all that it needs. A runner with no `/proc` at all still has no stand-in.

Cost: Such a runner now has the second process too.

Later: The [renewer](../renewer.md) has replaced the stand-in.

Test: `test_a_runner_has_a_renewer_where_proc_shows_another_namespaces_ids`, in `tests/cli/test_cli_blocked_runners.py`.
