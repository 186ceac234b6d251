# forks-03: a fake `Popen` raises inside a block

State: fixed

Found by: a tester, a model.

Showed: A class with no `pid` raised `AttributeError`.

Cause: It was wrapped as if it were the real one.

Fix: `Popen` is no longer wrapped. See forks-01.

Cost: None known.

Test: `test_a_lease_is_taken_and_handed_on` in `tests/leases/test_wrapped_library.py`.
