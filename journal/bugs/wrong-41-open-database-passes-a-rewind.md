# wrong-41: an open database's write passes a rewind

State: partly fixed

Found by: a tester, a model.

Showed: A put had been throttled for 3 s when a rewind landed. It was saved over the rewound record. A test showed that
it passed a recovery in the same way.

Cause: A write that first went out on an old `head` counted its lineage as a guess, however often it read `head` after
that. A guess was allowed one more try.

Fix: [One lineage for each call](../one-lineage-for-each-call.md), which the call's first read of `head` settles.

Cost: See that entry.

Test: `test_a_write_that_has_read_head_needs_no_date_to_be_refused` and
`test_a_write_that_a_recovery_overtakes_is_a_conflict` in `tests/writer/test_call_lineage.py`.

Still open: A call whose requests are held up, with none failing, and
that has not yet read `head`, passes a rewind that is dated within about 2 s of its start. It [cannot
tell](../one-lineage-for-each-call.md#what-cannot-be-told) that from a rewind just before it. Refusing both would fail
the first write after any unseen rewind. The test of this is in `tests/known_issues/test_open_write_order.py`.

Undone: Settling the doubt against a call that had met a failed request. Following a forwarding address counts as one, so
plain writes just after a recovery elsewhere were refused. So wrong-41 is again open for any call that has not read `head`, and
only reef-03's collected snapshot is fixed.
