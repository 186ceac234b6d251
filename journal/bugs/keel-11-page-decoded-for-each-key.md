# keel-11: on demand, a large rewind could not land beside a writer

State: fixed

Found by: a tester, a model.

Showed: A rewind of an import of 10,500 records used a core for 35 s, and exited with 7 on a healthy bucket.

Cause: `RemoteAttachment.find` read, expanded and sorted a page for each key, between reading `head` and swapping it.

Fix: It keeps the last page, as a full copy does, and searches it by bisection.

Cost: One page in memory for each large commit that has been searched since the last snapshot.

Test: `test_many_keys_of_a_large_commit_do_not_each_decode_a_page` in `tests/on_demand/test_on_demand_reads.py`.
