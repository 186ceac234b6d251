# large-02: a chaos run can pass without its faults, or leave a record that cannot be read

State: fixed

**Found by** a tester, a model, in `bucketlog-lab chaos throttle --full`, once each. Only the lab is affected.

**Showed.** A run passed with 2 of 154,040 requests throttled. Another's verdict crashed with `zlib.error`.

**Cause.** Starting 2,000 members outlasted the run, so its faults were set and cleared at once. And a warning from another
thread could put its compressed block in the file out of order.

**Fix.** Such a run fails as "scenario not reached", and the file has a lock. A run whose start takes only part of its time
still passes on the faults that are left.

**Test.** `tests/lab/chaos/test_chaos_harness.py`. The full-size run was not repeated.
