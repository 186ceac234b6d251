# loss-90: `recover --to` lacks the output that listings hide

State: fixed

Found by: a tester, a model.

Showed: Behind a proxy that left `output/` out of listings, `backup` failed and `recover --to` exited 0 without the
output.

Cause: Only copies checked the listing against the ledger (known-02). That check also took any failed read for a deleted
object, and missed a hidden chunk.

Fix: A recovery makes the same check at each place. The check waits for an answer, and also looks for each attempt's
first unlisted chunk.

Cost: One more GET for each attempt that shared output, in a backup or move too, but not while writes are paused.

Test: `test_no_recovery_is_called_whole_while_every_listing_hides_an_output` and the two after it, in
`tests/copies/test_job_output.py`.
