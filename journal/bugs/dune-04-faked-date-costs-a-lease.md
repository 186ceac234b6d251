# dune-04: a program that fakes its date loses its leases

State: fixed

Found by: the tester `dune`, a model. It came with the fix of stalls-15, and was in no release.

Showed: Under freezegun or time-machine, a lease was lost after a TTL, with a healthy bucket.

Cause: A holder and its renewer exchange deadlines with dates, and only one of them had the fake.

Fix: A heartbeat is given to the renewer only if the process's date is the kernel's.

Test: `test_a_program_that_cannot_use_a_renewer_renews_for_itself` in `tests/leases/test_wrapped_library.py`.
