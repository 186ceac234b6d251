# ending-02: a write whose swap failed lands after `outcome` has called it unsaved

State: fixed

Found by: a tester of the fixes, a model.

Showed: After Ctrl-C under `run_until_complete` and a 500 for its swap, `outcome` said that the write was not saved. When
the loop ran again, it landed.

Cause: third-02's fix stopped only a write that had read its own cancellation.

Fix: No write is sent again once `write_ids` has named it. Its call raises `Unavailable`.

Cost: None known.

Test: `test_an_id_that_is_cancelled_after_its_swap_has_failed_is_not_used_again`, in
`tests/writer/test_interruptions.py`.
