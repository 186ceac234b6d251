# nutmeg-03: `put` changed a struct whose `__copy__` gives itself

State: fixed

Found by: the tester `nutmeg`, a model. It came with the fix of ivy-04.

Showed: A dataclass in the caller's frozen struct had become a dict.

Cause: The walk wrote to what `copy` gave it.

Fix: It uses msgspec's own copy, and only where a field is lacking.

Test: `test_writing_a_dataclass_leaves_out_its_helpers_and_changes_nothing_of_the_callers`, in `tests/api/test_unchanged_values.py`.
