# job-66: half a character in `fail` costs a job its result

State: fixed

Found by: a tester, a model, on real processes.

Showed: A result whose `fail` had been cut in the middle of an emoji was refused as malformed. A callable's was saved.

Cause: The result's file was parsed, and a function's result encoded, before `fail` was split off.

Fix: If the file does not parse, it is parsed with each half as `?`, and again as `!`. It is taken if only `fail` differs.

Test: `tests/jobs/test_half_characters.py`.
