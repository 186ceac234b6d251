# reef-03: a throttled `delete_prefix` deletes what a rewind put back

State: fixed

Found by: a tester, a model.

Showed: All of a call's requests got 503s until after a rewind. It was saved if `gc --keep-history 0` had followed the
rewind, or if the rewind began a second into the call.

Cause: Without the rewind's snapshot, the lineage was dated by the round before it, which is too early. And dates within
2 s of each other counted in favour of the write.

Fix: Without that snapshot, it is dated by the round of the next, which cannot be too early. Close dates count against
the write if a request has failed since the call began. With no failure they still do not: that is wrong-41.

Cost: A call that meets a failure can get one needless `Conflict`, for an unseen rewind about 2 s before it, or for an
earlier one whose history is collected meanwhile.

Test: `test_a_call_passes_no_rewind_whose_snapshot_has_been_collected` and
`test_a_call_that_a_rewind_overtakes_is_a_conflict` in `tests/writer/test_call_lineage.py`.

Undone: Settling the doubt against a call that had met a failed request. Following a forwarding address counts as one, so
plain writes just after a recovery elsewhere were refused. The second fix of wrong-41 settled it.
