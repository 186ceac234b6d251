# fences-02: a process pool's work hands no lease on

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: A program that a spawned worker started overwrote the next holder's record.

Cause: The worker had the leases only in a context variable, and never wrapped the standard library.

Fix: It wraps it before it runs work that has leases.

Cost: None known.

Test: `test_a_lost_lease_fences_what_follows_from_its_work` in `tests/leases/test_handed_on_work.py`.
