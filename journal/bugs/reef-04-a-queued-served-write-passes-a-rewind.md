# reef-04: a write that waits its turn in `serve` passes a rewind

State: fixed

Found by: a tester, a model.

Showed: Two puts of one key were sent 6 s before a rewind, while PUTs got 503s. The second was saved over the rewound
record.

Cause: A call's lineage began when it entered the API, after its wait.

Fix: It begins when `serve` reads the message, for all the members of a batch.

Cost: None.

Test: `test_writes_that_wait_their_turn_pass_no_rewind` in `tests/cli/test_rpc.py`.

Second fix: `serve` takes no more messages from a connection that has 256 calls or 16 MiB under way, and those passed a
rewind. Now the lineage begins when the message's bytes arrive. Past 32 MiB no more can arrive, so all that follows
counts from that moment, until the client has no backlog left. A file counts from when `serve` began to read it.

Cost: One look at the local copy's status for each read of the connection. After a rewind, a client that stays over 32
MiB ahead gets `Conflict` until it lets `serve` catch up.

Test: `test_a_write_that_has_not_yet_been_read_passes_no_rewind` in the same file.
