# One rule for whether a job's code may be running

## The problem

A job can have ended while its code has not: a thread runs on after a timeout, and a cut-off runner may wake a `lost` job. Limits,
dependencies and `overlap = "skip"` each had their own test for that, and each missed a case (wrong-43, job-47, job-60, tide-02, tide-10).

## The design

`HoldsEdit.rely_on_stop` is the rule. Code may be running while its job has a claim or a straggler's mark. If it has neither, the commit that
relies on that writes a `lost` job off. A job's ties, which are its permit and its dependents, stay until then. A chore undoes them once the mark has gone.

| Rejected | Why |
|---|---|
| The runner keeps the job while anything waits for it | A dependent can be submitted after the job has ended, and a blocked runner can decide nothing. |
| For a blocked runner, write the grant again as a cancel does, and keep the claim | The claim would have to record the timeout, or the woken runner would take a new lease and save its result. |

A runner that is not blocked still keeps a straggler's job while it has a retry or a permit. A runner of 0.3.0 heeds a mark only for the same id, so the
rule holds in full once every runner is upgraded.
