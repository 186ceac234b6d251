# steps-01: one commit of several is taken for the whole call

State: fixed

**Found by** a model, from reading the code. A developer, a model, showed the first two on real processes, with 1.4 million records.

**Showed.**

- An async `delete_prefix` that was cancelled between steps had deleted 249,792 records, but `write_ids` was empty, which means
  that nothing was written.
- `revert` exited 8 at the first of two commits. `outcome` said "Saved", with 400,000 records still to undo.
- `cancel_many` and `retry_many` could do the same between batches. This was shown only in virtual time.

**Cause.** Only the step under way named its id to an interruption. The others passed on one step's `OutcomeUnknown` as the call's.

**Fix.** The delete names all its steps. The others raise `Unfinished` unless the commit in doubt is their only one, as the delete
did already. After an interruption an id still settles only its own write, and the manual now says to repeat such a call.

**Tests.** `test_a_delete_that_is_cancelled_between_steps_names_those_that_are_saved`,
`test_an_unknown_step_is_not_taken_for_the_whole_revert` and `test_an_unknown_batch_is_not_taken_for_the_whole_change`.
