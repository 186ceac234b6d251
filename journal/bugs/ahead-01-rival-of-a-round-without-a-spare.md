# ahead-01: a recovery that is ahead of the spares loses a write that is saved while it runs

State: fixed

Found by: a model, which read the protocol while it checked another rule. 0.4.0 has it.

Showed: A checkout held a round whose spare the bucket lacked. While it recovered, `head` was put back to before that round, took a saved write, and was
lost again. The recovery reported success without the write.

Cause: The end mark stops only a successor of the checkout's last round. The name of that round's own spare was free, and so were earlier ones after a rollback.

Fix: Such a recovery first raises the anchor to its round and claims that spare, and then lists the segments again. See [the rules of recovery](../rules-of-recovery.md).

Test: `tests/copies/test_recoveries_ahead_of_spares.py`.
