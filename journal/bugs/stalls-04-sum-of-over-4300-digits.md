# stalls-04: `scan --sum` ends with a traceback past 4,300 digits

State: open

Found by: a tester, a model.

Showed: The sum of two numbers of 4,300 digits raised `ValueError`, and the command exited 1.

Cause: Python refuses to print so long an integer.

Tried: No fix.

Left to try: Refuse the sum with a clear error, or print it as a decimal.

Test: In `tests/known_issues/test_open_raw_errors.py`.
