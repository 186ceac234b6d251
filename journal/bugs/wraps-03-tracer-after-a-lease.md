# wraps-03: a tracer that is turned on after a lease breaks thread pools

State: fixed

Found by: a tester of the fixes, a model.

Showed: After a lease and then `ddtrace.patch(futures=True)`, all work given to a thread pool raised `TypeError`.

Cause: The fix of handed-06 gave the wrapped method a hidden keyword parameter, which the tracer passed on to the work.

Fix: The wrapper is a constant of the method's code.

Cost: None known.

Test: `test_a_wrapped_method_shows_a_tracer_no_parameter_of_its_own`, in `tests/leases/test_wrapped_library.py`.
