# wrong-10: read on after an error, an async scan ended early

State: fixed

**Found by** the `core` tester, a model.

**Showed.** It ended with no error at 0 or 1,024 of 3,000 records.

**Cause.** Its iterator was a generator, which any exception ends for good.

**Fix.** It is an object that goes on from the same place.

**Cost.** None known.

**Test.** `test_an_async_scan_goes_on_after_an_outage_and_a_timeout`.
