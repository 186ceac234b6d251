# stalls-06: a change of `BUCKETLOG_CACHE` breaks an open database on demand

State: open

Found by: a tester, a model.

Showed: After the program had pointed it at another folder, a read raised `Unavailable`, saying that it needed more
records than the cache holds.

Cause: `local/pieces.py` remembers the folders that it reads from, but looks at the variable again for each write.

Tried: No fix.

Left to try: Read the variable once, when the database is opened.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
