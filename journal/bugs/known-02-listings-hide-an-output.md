# known-02: a backup or a move lacks the output that every listing hides

State: fixed

Found by: a model's test that fails each request of a command in turn. It was not shown on real processes.

Showed: While every listing of `output/` ended early or garbled a name, `backup` and `move` succeeded without a job's
output.

Cause: Output is found by listing, twice, and nothing else said what there should be.

Fix: The ledger says which attempts shared output. If the listing lacks the `end` of one, and a read finds it, the copy
fails as `Unavailable`. A chunk whose name is garbled in both listings is still missed, and `recover --to` makes no such
check.

Cost: Each backup reads the ledger once more, locally.

Later: This fix brought rescue-06.

Test: `test_no_copy_is_called_whole_while_every_listing_hides_an_output`, in `tests/copies/test_job_output.py`.
