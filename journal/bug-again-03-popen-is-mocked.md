# again-03: a lease fails while `Popen` is mocked

State: open

Found by: the second tester of the fixes to fences, a model.

Showed: `db.lease` raises `AttributeError` while `subprocess.Popen` is mocked.

Cause: `leases/handing_on.py` no longer checks what it wraps. It came with the fixes to fences.

No fix has been made. Meanwhile: Take the lease before the mock.

Test: `test_a_lease_can_be_taken_while_popen_is_mocked`, in `tests/known_issues/`, expected to fail.
