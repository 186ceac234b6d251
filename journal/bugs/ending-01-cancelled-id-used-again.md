# ending-01: an id is cancelled, and then saved

State: fixed

Found by: a tester of the fixes, a model.

Showed: A blocking write cancelled the id of an async one whose loop stood still. That one was then saved under the same
id, of which `outcome` said "not saved".

Cause: Its swap had failed, so it read the log only as far as that swap could reach, and skipped the cancellation.

Fix: A write whose id another has set out to cancel draws a new one before it is sent again.

Cost: None known.

Test: `test_an_id_that_is_cancelled_after_its_swap_has_failed_is_not_used_again`, in
`tests/writer/test_interruptions.py`.
