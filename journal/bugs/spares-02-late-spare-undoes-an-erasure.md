# spares-02: a late spare undoes an erasure

State: partly fixed

Found by: a tester of the fixes, a model.

Showed: A write that had lost its link stored the spare of a round that had been erased meanwhile.

Cause: It took the missing spare for a dead writer's, and never looked again. It came with the fix of loss-51.

Fix: After storing a spare over 2 s late, a writer reads `head`'s header, and deletes the spare if the history has
passed it.

Cost: One GET for each late spare.

Test: `test_a_spare_that_comes_after_an_erasure_is_taken_back`, in `tests/replica/test_spares.py`.

Limit: If the writer is killed between the two, or never hears that its PUT landed, the spare stays until the next
collection.
No request can prevent that, since a PUT can be conditional only on its own key. The same holds for a post or a part.
`test_a_second_erasure_deletes_what_a_killed_process_had_sent` shows all three, and the manual says when to erase again.

Later: An erasure now states a [second pass](../second-passes.md), which upkeep makes 16 minutes later. `gc` and
`status` say when. `tests/maintenance/test_second_passes.py` shows it.

Still open: Until that pass, a killed process's spare, part or post can bring the value back. If the process was paused,
and sends it later still, it stays until the next collection. That is also what remains of spares-16, oncall-03,
oncall-04, lead-26, post-01, post-02 and leak-14. No request can stop another's PUT, so only encrypting each stretch of
history under a key that an erasure destroys would close this, in a new format. The test of this is in
`tests/known_issues/test_open_erasures.py`.
