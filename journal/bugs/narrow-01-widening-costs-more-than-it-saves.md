# narrow-01: a laptop that widens often downloads more than with no channel

State: fixed

Found by: the model that built [narrow checkouts](../narrow-checkouts.md), in one run each of `bench large-fleet` at 2%, with and without `--channel`.

Showed: Its laptops read outside their teams every 13 s. Far ones downloaded 34 kB a second in place of 22, and their visible p99 before the peak was 100 s in place of 4.

Cause: Each such read takes the checkout back to the whole log, which it must first catch up with.

Fix: It writes, and reads single keys elsewhere, without widening. In the same benchmark, far laptops now download about 7 kB a second. One that takes a lease or scans elsewhere every minute stays wide, and gains nothing.

Test: `tests/narrow/test_narrow_writes.py` and `tests/narrow/test_reads_elsewhere.py`.
