# recover-03: after `recover`, a checkout behind a collected rewind exits 10

State: fixed

**Found by** the tester of the fixes to `recover`, a model.

**Showed.** It had slept through a rewind or a recovery, whose objects had been collected. Then `head` was lost and
recovered.

**Cause.** What was left of other-12: nothing named that checkout's lineage any more.

**Fix.** It catches up if the trail or its records prove it. Letting it catch up without proof caused salvage-04, and
was undone. A recovery now copies the lineages among the records, so none is forgotten. A collection also
[states them](../origins.md) before it drops a rewind's round. That left two cases: a store that was lost whole, and a recovering
checkout that leapt over two rewinds. So a rewind now copies the lineages among the records too. It uses a second record, since `recover`
compares the first to tell a rewind from a rival recovery.

**Cost.** One more system record in a rewind's commit. Rewinds by earlier releases are noted only by the next rewind or recovery.

**Test.** `test_the_trail_vouches_for_a_checkout_behind_a_lineage_that_nothing_names_any_more`, in
`tests/copies/test_left_out.py`, and `tests/copies/test_needless_refusals.py`.
