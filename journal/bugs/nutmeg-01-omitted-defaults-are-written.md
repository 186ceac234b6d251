# nutmeg-01: a struct wrote the defaults that it should omit

State: fixed

Found by: the tester `nutmeg`, a model. It came with the fix of ivy-04.

Showed: A patch of one field also replaced the stored `limits` with its struct's default.

Cause: `omit_defaults` knows a default by its identity, and the walk copied every struct and dataclass.

Fix: It copies only what lacks a field, and passes over what a struct omits.

Test: `test_a_patch_leaves_out_the_defaults_that_its_struct_omits`, in `tests/api/test_unchanged_values.py`.
