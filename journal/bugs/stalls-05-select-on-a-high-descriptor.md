# stalls-05: a non-blocking stream with a descriptor from 1,024 raises `ValueError`

State: open

Found by: a model, reading the code.

Showed: `read_some` raised "filedescriptor out of range in select()".

Cause: `standard_streams.py` and `transfer/streams.py` wait with `select.select`. So do `bucket/early_keys.py` and the
keeper, where it was not shown.

Tried: No fix.

Left to try: Wait with the selector that `transfer/streams.py` has for pipes.

Test: In `tests/known_issues/test_open_raw_errors.py`.
