# again-24: after a second try of `recover --to`, the old place calls a write saved, and it is lost

State: fixed

Found by: a tester of recent fixes, a model.

Showed: On MinIO, spares were throttled as `head` was lost. The first try closed the old place, and failed to store its
end mark. The second exited 0, and then a waiting write was called saved. 0.2.2 has this too.

Cause: A recovery took the next spare's name only at the places that it closed itself.

Fix: It also takes it at a place that a recovery has closed, if the local copy is from before that recovery.

Cost: Without `--force`, the second try fails for as long as the old place refuses that request. A second try in a
checkout that is behind, and takes the first one's snapshot, does not know the name.

Test: `test_a_second_try_shuts_a_late_write_out_of_the_place_that_the_first_closed`, in
`tests/copies/test_late_spares.py`.
