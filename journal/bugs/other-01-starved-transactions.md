# other-01: a transaction starved if it read many busy keys, met large values, or was slow

State: partly fixed

**Found by** the `core` and `suspects` testers, both models.

**Showed.** With no fault, it lost every run and raised `Conflict`.

**Cause.** Its right of way covered only the key that had beaten it, and did not see the keys in attachments. A turn
lasts 3 s, and a right of way 10.

**Fix.** The right of way covers all that it read, in up to 16 ranges, and attached writes give way too. A slow
transaction still starves: its turn would have to be renewed while its function runs, which is untried.

**Cost.** Past 16 ranges, writes to keys between those that it read also wait, once, for up to 10 s.

**Test.** `tests/writer/test_starved_transactions.py`. `test_a_slow_transaction_gets_through_beside_quick_ones` is
expected to fail.
