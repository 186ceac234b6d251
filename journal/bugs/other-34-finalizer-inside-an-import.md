# other-34: a finalizer re-enters the import of `shutil`

State: fixed

Found by: a tester, a model.

Showed: A join printed an `AttributeError`, and left a folder.

Cause: The collector dropped a `TableSet` while `shutil` was being imported, and its finalizer used the half-made module.

Fix: A set is a flat folder, so the finalizer removes it with `os` alone. The product's other two finalizers, of descriptors
and of a dropped database, import nothing.

Test: `test_a_table_set_that_is_dropped_in_the_middle_of_an_import_is_removed`.
