# core-03: after a busy writer is killed and its rounds are collected, its checkout's writes hang

State: fixed

Found by: the core tester, a model.

Showed: With 1,000 writes under way at the kill, the next `put` had not ended after 60 s and 800 MB.

Cause: Each doubt downloaded and decoded the whole trail for itself.

Fix: Searches for decisions that are under way together share one reading of the trail, for as long as the floor stands.

Cost: none known.

Test: `test_a_killed_writers_doubts_share_one_download_of_the_trail` in `tests/writer/test_write_guards.py`.
