# wrong-41: an open database's write passes a rewind

State: fixed

Found by: a tester, a model.

Showed: A put had been throttled for 3 s when a rewind landed. It was saved over the rewound record. A test showed that
it passed a recovery in the same way.

Cause: A write that first went out on an old `head` counted its lineage as a guess, however often it read `head` after
that. A guess was allowed one more try.

Fix: [One lineage for each call](../one-lineage-for-each-call.md), which the call's first read of `head` settles.

Cost: See that entry.

Test: `test_a_write_that_has_read_head_needs_no_date_to_be_refused` and
`test_a_write_that_a_recovery_overtakes_is_a_conflict` in `tests/writer/test_call_lineage.py`.

Undone: Settling the doubt against a call that had met a failed request. Following a forwarding address counts as one, so
plain writes just after a recovery elsewhere were refused.

Second fix: A call that had not read `head` still passed a rewind that was dated within 2 s of its start, or whose swap
had been held up. Now the lineage is dated by when its round was stored, and any doubt counts against the call. `rewind`
and `recover` wait 3 s before they return, so a call that follows them is not in doubt, as it was in the attempt above.

Cost: Those 3 s. A checkout that has not heard of the lineage can get one `Conflict` during them, or for as much longer
as its date is behind.

Test: `test_a_write_that_has_not_read_head_passes_no_rewind_just_after_its_start` and the two after it, in the same
file.
