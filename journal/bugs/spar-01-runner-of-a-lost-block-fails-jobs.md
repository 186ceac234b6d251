# spar-01: a runner whose thread a lost block started fails every job that writes

State: fixed

Found by: the tester `spar`, a model.

Showed: After `forget_lost_leases()`, it claimed 20 jobs and failed them all. 0.3.0 finished them.

Cause: Since the fix of labels-02, its jobs' writes are fenced by the block that started its thread. Its claims and
results are not, since `Custody` takes only `own_fences`.

Fix: Claims and results have the same fences as the job's own writes. A runner whose starter is lost stands aside, and
says why. A callable that raised `LeaseLost` is `stopped`, and not `failed`, if a lease around its runner has ended.

Rejected: Taking the runner's jobs out of the block, as in 0.3.0. A lost block's thread could then save through a job.

Cost: Such a runner does no more jobs, where that of 0.3.0 went on. Start it in `db.unfenced()`.

Test: `tests/jobs/test_runners_in_threads_of_blocks.py`.
