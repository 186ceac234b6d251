# loss-67: a dead client's write lands on its successor's

State: fixed

Found by: a tester, a model.

Showed: A program was killed and started again. Its orphaned `serve` went on with the queued puts, which replaced the
new program's saved write.

Cause: `serve` took a client that had gone for one whose input had merely ended. And its notes under `sending/` stayed
locked, so the next writer did not settle them.

Fix: `serve` uses a write's id only if the client can still read replies after the id is noted. Every other writer of
the checkout stays behind the ids that a `serve` has noted. See [the design](../served-writes.md).

Cost: A write waits for those that a `serve` of the same checkout has under way: one write's time, or 2 s if that is
paused. A client that closes both directions without reading its replies no longer gets its writes.

Test: `test_a_dead_clients_write_never_lands_on_the_checkouts_next` in `tests/cli/test_rpc.py`.
`test_it_drops_the_writes_of_a_client_that_has_gone_and_says_so` in `tests/cli/test_cli_serve.py`.
