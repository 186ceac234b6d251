# vault-08: `recover --to` takes a rival recovery for a collection, and deletes saved commits

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: A store was recovered, written to and moved. It was lost, and recovered by force from an older backup. A
`recover --to` the first place then deleted that write's only copy, though nothing was ever erased. 0.2.2 has this too.

Cause: A history that starts a little after the place's was taken for a collection. Two recoveries from one past also
start that close together.

Fix: That no longer counts if the place's newest object is of a recovery that the store never met, or of a round that one
of its recoveries jumped over. A collection in the trail still does.

Cost: One more listing. If the trail is lost too, such a place keeps erased values, and the report says so (rescue-03).

Test: `test_a_rival_recovery_is_not_taken_for_a_collection`, in `tests/copies/test_erasure_after_recovery.py`.
