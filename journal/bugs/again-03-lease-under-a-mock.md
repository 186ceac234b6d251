# again-03: `db.lease` failed while `subprocess.Popen` was mocked

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** It raised `AttributeError`, which broke users' tests.

**Cause.** A fix to the wrappers of the standard library had dropped their check of what they wrap.

**Fix.** Only classes and modules are wrapped.

**Cost.** None known.

**Test.** `test_a_lease_is_taken_and_handed_on`.
