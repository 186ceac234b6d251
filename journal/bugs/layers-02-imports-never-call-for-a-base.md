# layers-02: a store that only takes imports keeps replaced values past its history

State: fixed

**Found by** a tester, a model, by reading. It was reproduced on the virtual clock.

**Showed.** A store kept two days of history and took a layered import each day. After ten days it still kept all of them. Only
the rule for quiet stores, at 14 days, would have made a base.

**Cause.** A base was due only once the log had grown, and an import's layer is not in the log.

**Fix.** The layers' size counts as growth too. And once they are twice the size at which a base is due, an import makes one itself,
since frequent imports keep overtaking upkeep's.

**Tests.** `test_history_moves_on_in_a_store_that_only_takes_imports`, and
`test_imports_that_leave_upkeep_no_time_make_a_base_themselves`.
