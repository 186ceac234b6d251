# gum-02: a backup stores a proxy's page over the history that only it keeps

State: fixed

Found by: the tester `gum`, a model, who looked for the pattern of [opened-01](opened-01-proxys-page-passes-for-an-opening.md).

Showed: After a change of encryption, a part of an earlier history was replaced by a page of HTML. That was its last copy.

Cause: Such objects are uploaded again without being decoded, once two reads agree. Two pages agree.

Fix: Each read must also have the size that the listing gave. A cache that flips the same bit in both would still pass.

Test: `test_a_backup_that_encrypts_its_earlier_history_again_does_not_store_a_page_in_its_place`, in `tests/copies/test_undecoded_reads.py`.
