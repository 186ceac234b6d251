# third-02: a write lands after `outcome` has called it unsaved

State: fixed

Found by: a tester of the last fixes, a model.

Showed: After Ctrl-C under `run_until_complete`, `outcome` said that the write was not saved. When the loop ran again,
it landed.

Cause: Its task had never been cancelled, so it sent the write again under a new id.

Fix: A write whose id has been given out is not sent again. Its call raises `Unavailable`.

Cost: None known.

Test: `test_a_write_that_was_cancelled_on_a_stopped_loop_goes_on`, in
`tests/writer/test_interruptions.py`.
