# recover-03: after `recover`, a checkout behind a collected rewind exits 10

State: partly fixed

**Found by** the tester of the fixes to `recover`, a model.

**Showed.** It had slept through a rewind or a recovery, whose objects had been collected. Then `head` was lost and
recovered.

**Cause.** What was left of other-12: nothing named that checkout's lineage any more.

**Fix.** It catches up if the trail or its records prove it. Letting it catch up without proof caused salvage-04, and
was undone. A recovery now copies the lineages among the records, so none is forgotten. A collection also
[states them](../origins.md) before it drops a rewind's round. It still exits 10 behind a rewind if that object is lost too.
So does one between two rewinds, if the recovering checkout was from before an earlier recovery, and leapt over both.

**Cost.** None known.

**Test.** `test_the_trail_vouches_for_a_checkout_behind_a_lineage_that_nothing_names_any_more`, in
`tests/copies/test_left_out.py`. Two in `tests/known_issues/test_open_recovery_refusals.py` are expected to fail.
