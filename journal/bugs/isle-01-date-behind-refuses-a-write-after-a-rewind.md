# isle-01: a machine whose date is behind has a write refused well after a rewind

State: fixed

Found by: two testers, both models. The other called it cove-04.

Showed: With the machine's date 60 s behind, a `put` that began 10 s after a rewind exited 4.

Cause: The call was dated by the earlier of two clocks, and the rewind by the bucket's.

Fix: Both are dated by the bucket's. A leap of that clock counts against the call if the process knew the time before
it.

Cost: A process that has not yet heard from the bucket cannot see such a leap.

Test: `test_a_machines_wrong_date_refuses_no_write_after_a_rewind` in `tests/writer/test_call_lineage.py`.
