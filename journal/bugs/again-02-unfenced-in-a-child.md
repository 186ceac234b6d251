# again-02: `db.unfenced()` is ignored in a child

State: fixed

Found by: the second tester of the fixes to fences, a model.

Showed: A service that a block's worker or program starts in `db.unfenced()` is refused if the block raises.

Cause: The leases that a child has inherited are handed on whatever the opt-out says. It came with the fixes to fences.

Fix: `db.unfenced()` also takes inherited blocks of its store out of what is handed on. A command's lease stays.

Cost: A block's program that calls it has the standard library wrapped.

Test: `test_work_that_was_let_go_is_saved` in `tests/leases/test_wrapped_library.py`.
