# other-33: a machine's followers take turns to erase

State: fixed

**Found by** a tester, a model.

**Showed.** 150 s after `gc --keep-history 0`, 6 of a machine's 20 running followers still held the erased values.

**Cause.** Each had to fold its own copy, one at a time, and one that missed the turn asked again only after 30 s.

**Fix.** One folds, and the rest [link its files](../one-copy-on-a-machine.md). They look again after 3 s.

**Tests.** `test_twenty_followers_on_one_machine_erase_within_a_minute`, `test_one_fold_erases_for_the_whole_machine`.
