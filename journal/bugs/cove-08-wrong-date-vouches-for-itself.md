# cove-08: the bucket's wrong date starts a delayed job early, once it has dated some commits

State: open

Found by: the tester `cove`, a model.

Showed: With the bucket's date 60 s ahead, one runner rightly waited. A second, started 35 s later, ran a job with a
delay of 125 s after 72.

Cause: What [job-57](job-57-wrong-date-in-a-quiet-store.md) left. Rounds are dated by the bucket, even by a process that
disputes its date. After half of the error, a new runner takes them for proof that its own date is behind.

Fix: None was built. Dating a disputing runner's rounds by its own clock would only narrow it, since any new command
dates one by the bucket. A new runner needs a fact: how far each round's maker found its own date from the bucket's.

Test: In `tests/known_issues/test_open_wrong_dates.py`.
