# wrong-42: a job's write that waits out an outage passes a rewind

State: fixed

Found by: a tester, a model.

Showed: A job's commit had begun its upload when its runner was cut off. It was saved after a rewind that landed meanwhile.

Cause: The sequencer sent the caller's request again under the next lease, and that had no lineage.

Fix: [One lineage for each call](../one-lineage-for-each-call.md).

Cost: See that entry.

Test: `test_a_write_that_waits_out_an_outage_under_a_lease_passes_no_rewind` in `tests/writer/test_call_lineage.py`.
