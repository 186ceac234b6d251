# scribe-06: `write_ids` is empty for an `Unfinished`

State: fixed

Found by: a tester of the fixes, a model.

Showed: The link dropped after the first batch of a `cancel_many` in a `TaskGroup`. 5,000 jobs were cancelled, but `write_ids`
was empty, which means that nothing was written.

Cause: It named nothing for an `Error` other than `OutcomeUnknown`. The fix of steps-01 had turned that into `Unfinished`.

Fix: An `Unfinished` names its call's writes (at first only the last 16: wrong-60) that are saved or may be, as an interruption does. Unlike that, it
has no note that `bucketlog outcome` settles it, since an id settles only one step.

Limit: Some steps have no id, such as those of `join`, `move` and `upgrade`. Their `Unfinished` itself says that they are partly done.

Test: `test_an_unknown_step_is_not_taken_for_the_whole_revert`, `test_an_unknown_batch_is_not_taken_for_the_whole_change` and
`test_no_unknown_step_is_taken_for_the_whole_collection`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
