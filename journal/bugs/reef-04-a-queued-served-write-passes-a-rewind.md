# reef-04: a write that waits its turn in `serve` passes a rewind

State: partly fixed

Found by: a tester, a model.

Showed: Two puts of one key were sent 6 s before a rewind, while PUTs got 503s. The second was saved over the rewound
record.

Cause: A call's lineage began when it entered the API, after its wait.

Fix: It begins when `serve` reads the message, for all the members of a batch.

Cost: None.

Test: `test_writes_that_wait_their_turn_pass_no_rewind` in `tests/cli/test_rpc.py`.

Still open: `serve` stops reading a connection that has 256 calls or 16 MiB under way, or whose replies are not being
read. A write that it reads only after the rewind is saved. Dating those from the pause was considered and not built: a
client that kept the connection full would be refused for ever. The test of this is in
`tests/known_issues/test_open_unheard_writes.py`.
