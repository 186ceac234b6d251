# served-01: a few large puts cost a client of `serve` its lease

State: fixed

Found by: a tester, a model.

Showed: Behind six puts of 3 MB, `lease.renew` was not read until one had ended, though the manual allows 256 unanswered
calls.

Cause: A connection also stopped reading at 16 MiB of calls.

Fix: That limit does not apply while the client holds a lease.

Cost: Such a client can make `serve` hold 128 MiB of calls. At first there was no such bound: see pier-02.

Test: `test_a_few_large_writes_hold_up_no_renewal` in `tests/cli/test_rpc.py`.
