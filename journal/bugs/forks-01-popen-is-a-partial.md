# forks-01: a block's programs are not fenced if `Popen` has been replaced

State: fixed

Found by: a tester, a model.

Showed: With `subprocess.Popen` replaced by a `functools.partial`, a block's programs were not fenced.

Cause: The wrapper went on whatever class had that name, and a partial is none.

Fix: The built-in that the real class calls is replaced instead, as for loss-07.

Cost: None known.

Test: `test_the_work_of_a_lost_lease_is_refused` in `tests/leases/test_wrapped_library.py`.
