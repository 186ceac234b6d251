# loops-05: a write waits two minutes for a stopped loop to release a broken lease

State: fixed

Found by: a tester of [stopped loops](../stopped-loops.md), a model.

Showed: A lease was broken, its async block ended, and the loop stopped or was blocked before the release. A blocking
write then waited far past its timeout.

Cause: The write looked in the log only for a release that had succeeded.

Fix: A grant that the log shows broken cannot be released, so the write raises `LeaseLost` once it sees that.

Test: `test_a_write_does_not_wait_for_a_stopped_loop_to_release_a_broken_lease`, in
`tests/writer/test_stopped_loops.py`.
