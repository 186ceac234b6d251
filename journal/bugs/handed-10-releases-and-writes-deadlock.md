# handed-10: Releases and other threads' writes wait for each other for 30 s

State: fixed

Found by: a tester, a model.

Showed: With eight blocks whose bare threads wrote, blocks and writes stalled until the timeout, with no fault. It was
new since 0.2.0.

Cause: A write that waited for one block's release still held up another's, and a second write did the reverse.

Fix: No release waits for a write that is waiting for any release. That write is tried again afterwards.

Cost: None known.

Test: `tests/leases/test_borrowed_fences.py`.
