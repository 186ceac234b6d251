# fences-12: a job's block that ends in an outage never lets its work go

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: The block returned, but its pool and programs got `LeaseLost`.

Cause: The block took a suspended lease for lost, just before it was regained.

Fix: It waits for the suspension to end before it decides.

Cost: None known.

Test: `test_a_block_in_a_job_lets_its_work_go_if_it_returns_while_suspended` in `tests/leases/test_handed_on_work.py`.
