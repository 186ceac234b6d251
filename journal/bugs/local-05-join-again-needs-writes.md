# local-05: `join` in a current checkout fails while the bucket takes no writes

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** With every PUT answered 503, a repeated `join` caught up, waited out its timeout and exited with 7.

**Cause:** The fix of loss-52 made every `join` test conditional writes, and only a denial let it go on untested.

**Fix:** A member gives each request of the test 2 s. If that settles nothing, the test is left to its next write.

**Cost:** Such a `join` waits those 2 s.

**Test:** `tests/checkout/test_denials.py`,
`test_a_member_joins_again_while_the_bucket_takes_no_writes_and_tests_it_before_its_next`.
