# plain-06: in a PID namespace that sees the outer /proc, a job that exited 0 runs three times

State: fixed

**Found by** a tester, a model, with `unshare --pid --fork bucketlog work`.

**Showed.** Each job ran to its end three times, and ended `lost`.

**Cause.** The keeper saw that `/proc` was not its own, and fell back to `ps`, which reads the same `/proc`. It took the outer
ids for inner ones, and killed itself.

**Fix.** `lock`, and a runner with a command or a `"module:name"`, refuse to start there. Doing without the listing would have
let a process that leaves the command's group outlive the lease.

**Cost.** Such a sandbox must mount its own `/proc`, even if its ids happened not to collide before.

**Test.** `test_no_command_starts_where_proc_shows_another_namespaces_ids`.
