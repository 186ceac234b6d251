# pier-05: an interpreter with another name is not taken for Python

State: fixed

Found by: a tester, a model.

Showed: Under `python3-runner`, `lock` and `work` said that there was no Python to start.

Cause: wrong-38's `find_python` went by the name alone.

Fix: It also follows links, and accepts any executable that took the `bucketlog` command's script or `-m` from its
arguments.

Cost: None. A program that uses the library under a renamed copy of Python still counts as embedding it.

Test: `test_the_command_runs_under_a_python_of_any_name` and `test_a_link_to_python_may_have_any_name` in
`tests/api/test_programs_without_python.py`.
