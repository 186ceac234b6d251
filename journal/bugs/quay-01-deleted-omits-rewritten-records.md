# quay-01: `deleted` leaves out the records that the same commit writes again

State: fixed

Found by: a tester, a model.

Showed: A commit deleted a prefix of 10 records, and put 8 of them again. It gave `deleted: 2`. The records were right.

Cause: `writer/call/verdicts.py` counts the round's tombstones for keys that the request did not name. The round does not say
whether a named key had a record.

Fix: The judge counts those records in a new field of the note, `rewritten`, which release 0.3.0 ignores. A combiner of
that release does not count them.

A commit that was judged ahead also kept only the last of two conditions on one key, as a multi-dict can give. Now each
must hold.

Cost: A writer with prefixes decodes its round's notes.

Test: `test_a_commit_counts_the_records_under_its_prefix_that_it_also_names` and the next, in
`tests/protocol/test_derived_changes.py`.
