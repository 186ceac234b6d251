# again-02: `db.unfenced()` is ignored in a child

State: open

Found by: the second tester of the fixes to fences, a model.

Showed: A service that a block's worker or program starts in `db.unfenced()` is refused if the block raises.

Cause: The leases that a child has inherited are handed on whatever the opt-out says. It came with the fixes to fences.

No fix has been made. Meanwhile: Start it from the block itself.

Test: `test_a_worker_may_start_a_service_unfenced`, in `tests/known_issues/`, expected to fail.
