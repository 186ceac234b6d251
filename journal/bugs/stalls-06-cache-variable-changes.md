# stalls-06: a change of `BUCKETLOG_CACHE` breaks an open database on demand

State: fixed

Found by: a tester, a model.

Showed: After the program had pointed it at another folder, a read raised `Unavailable`, saying that it needed more
records than the cache holds.

Cause: `local/pieces.py` remembers the folders that it reads from, but looks at the variable again for each write.

Fix: The environment reads the variable once. A relative path therefore also outlasts a change of folder.

Test: `test_an_open_database_outlasts_a_change_of_its_caches_variable`.
