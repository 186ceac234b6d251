# loss-75: one lost reply lets the wait be turned off on MinIO

State: fixed

Found by: a tester, a model.

Showed: `wait-for-spares off` exited 0 there. With `head` then deleted, two writers both won one key.

Cause: The test swaps a deleted object. Its first try made the object again, the reply was lost, and the next try's 412 was
taken for a refusal.

Fix: Each try has a key of its own, and is dropped at the first request that has no answer. A refusal counts only if the key
is then still absent. `off` also needs the server to be one that is known to be exact, since no test shows what another does
when its disk stalls.

The other probes were read for the same mistake. Those of `init`, `doctor` and `join` send conditions that stay false
whichever earlier try has landed, so their 412s are true refusals. The test of an alias reads its own bytes back.

Cost: Six more small writes and three listings for `off`. It is refused behind a proxy that renames Amazon S3.

Test: `test_no_request_without_an_answer_lets_such_a_server_pass` (removed in 1a16e835) and the next, in
`tests/replica/test_waiting_for_spares.py`.
