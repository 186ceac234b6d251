# stalls-05: a non-blocking stream with a descriptor from 1,024 raises `ValueError`

State: fixed

Found by: a model, reading the code.

Showed: `read_some` raised "filedescriptor out of range in select()".

Cause: `standard_streams.py` and `transfer/streams.py` wait with `select.select`. So do `bucket/credentials/early_keys.py` and the
keeper, where it was not shown.

Fix: One function waits, with `poll`. The keeper and `early_keys.py` still use `select`, in new processes that have few
files open.

Test: `tests/test_standard_streams.py`.
