# dusk-04: `db.lease` raises `KeyError` if a module outside `sys.modules` has replaced `threading.Thread`

State: fixed

Found by: a tester of the fixes, a model.

Showed: A plug-in that was loaded with `exec_module` put a subclass in its place, and no lease could be taken.

Cause: The search for a method that a tracer hides took the class's module from `sys.modules`.

Fix: Without the module, that search is left out. The class's own method is still wrapped.

Test: `test_a_lease_is_taken_after_an_unregistered_module_has_replaced_threads`, in `tests/leases/test_wrapped_library.py`.
