# apis-05: a `Path` in `sys.path` stops large imports and botocore's settings

State: fixed

Found by: a tester, a model.

Showed: After `sys.path.append(Path(...))`, a large import raised `TypeError`, and a put that needed botocore timed out.

Cause: `with_python_path` joined every entry for the child's `PYTHONPATH`.

Fix: It passes on only the strings, which are all that Python itself uses.

Cost: None.

Test: `test_a_child_is_given_only_the_entries_of_sys_path_that_python_uses`, in `tests/api/test_unusual_programs.py`.
