# nutmeg-02: a dataclass's helper fields were written, or got it refused

State: fixed

Found by: the tester `nutmeg`, a model. It came with the fix of ivy-04.

Showed: `log: str = field(default=None, init=False)` was stored as null, which the type could not read. A logger there was refused.

Cause: Every field that only the class held was added.

Fix: Such a field is added only if its default is data other than `None`.

Test: `test_writing_a_dataclass_leaves_out_its_helpers_and_changes_nothing_of_the_callers`, in `tests/api/test_unchanged_values.py`.
