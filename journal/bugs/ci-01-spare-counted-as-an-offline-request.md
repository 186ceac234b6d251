# ci-01: the test of offline reads counted a teammate's spare

State: fixed

**Found by** CI, once.

**Showed.** `test_offline_reads_make_no_request_and_say_so` counted one request, where none is allowed.

**Cause.** The test. It reset the server's counts just after another checkout's `put`, whose spare is stored after the call
returns. With 50 ms added to each PUT it failed, and the request was a PUT.

**Fix.** The test closes that checkout first, which waits for the spare. It then passed with the same delay. Its checks are
unchanged. No other test that resets the counts has a write just before, in a process that stays open.

**Test.** The same.
