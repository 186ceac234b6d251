# spar-01: a runner whose thread a lost block started fails every job that writes

State: open

Found by: the tester `spar`, a model.

Showed: After `forget_lost_leases()`, it claimed 20 jobs and failed them all. 0.3.0 finished them.

Cause: Since the fix of labels-02, its jobs' writes are fenced by the block that started its thread. Its claims and
results are not, since `Custody` takes only `own_fences`.

Fix: None was tried. Fence its claims in the same way, so that it leaves the jobs to others.

Test: `tests/known_issues/test_open_job_terms.py`.
