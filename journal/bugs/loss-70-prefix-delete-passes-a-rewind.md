# loss-70: a prefix's deletion passes a rewind, and deletes what that put back

State: fixed

Found by: a tester, a model.

Showed: A `del --prefix` was held on its way while another checkout rewound. It exited 0, and deleted the records that
the rewind had put back.

Cause: `delete_in_steps` fixed its lineage only if it took several steps.

Fix: [One lineage for each call](../one-lineage-for-each-call.md). A command's lineage dates from when it opens its
checkout, so a rewind during its prompt stops it too. The same mistake let these pass a rewind: `commit(submit=)`,
whatever used `Checkout.update`, `cancel_many`, a small import, `revert` and `rewind`.

Cost: See that entry.

Test: `test_a_call_that_a_rewind_overtakes_is_a_conflict` in `tests/writer/test_call_lineage.py`, and the checker's rule
"passed a rewind".
