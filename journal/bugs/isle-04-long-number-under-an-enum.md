# isle-04: a typed read refuses a long number under an enum or a time, or in an array-like struct

State: fixed

Found by: the tester `isle`, a model.

Showed: A total that `add` had made could be stored in such a container, but not read back as the same type.

Cause: The fix of pier-03 matches numbers by their path, and spelt those paths as Python does, not as JSON does.

Fix: A key is spelt as msgspec stores it, and an array-like struct's fields have no names.

Test: `test_a_long_number_is_written_back_whole_from_any_container`.
