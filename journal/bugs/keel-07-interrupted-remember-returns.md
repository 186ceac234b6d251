# keel-07: an interrupted `gc --remember` returned at the next recovery

State: fixed

Found by: a tester, a model.

Showed: `gc --keep-history 0 --remember` was stopped after its first commit, and taken back. A later `recover` set the
history to 0 s.

Cause: The setting is in the index, and its copy for recoveries is a record. The copy changed first, and was never
compared again.

Fix: The copy is lengthened before the setting and shortened after it. Each collection lengthens a copy that is too
short, and `--remember` mends any. One round for both was turned down: a combiner of an earlier release takes a request
for either an edit or a commit.

Cost: Shortening the history takes one more commit. If it is interrupted just before that, a recovery keeps the longer
history.

Test: `test_a_recovery_does_not_finish_an_interrupted_shortening_of_the_history` in
`tests/maintenance/test_collection_reports.py`.
