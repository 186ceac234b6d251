# yew-02: a late spare is confirmed by a read of the anchor from before a collection

State: fixed

Found by: a model's review of the code, and then a test in virtual time.

Showed: A maker read the anchor, and its spare was held up. `head` was put back, the log went on without that round and was collected, and `head` was put back to that round. The spare landed, and two writers had won one key.
A far poster said the same, and the model agreed once it had two faults beside a collection.

Cause: A late check read `head` again, but not the anchor. And a spare vouched for a read of any age.

Fix: A read of the anchor counts only for a spare that is found within 2 s, since a collection waits for longer. A slower check reads it again, and on a slow link does so beside its next try.
We first read it again afterwards, which cost ten writers on slow links up to 7 s and broke their bound. Doing it beside every late try added reads in a throttled fleet.

Test: `test_a_maker_whose_spare_is_late_reads_the_anchor_again` and the next, in `tests/replica/test_shortcuts.py`.
