# admin-13: an erasure blames a disk that has room

State: fixed

Found by: the tester of the operator's tools, a model.

Showed: Once, beside another erasure, `gc --keep-history 0` exited with 1 and said that the disk lacked room, with 73 GB
free. Three scripts did not repeat it.

Cause: By reading: any fold that fell short was blamed on the disk, even one that a neighbour's had overtaken.

Fix: It is tried up to four times.

Cost: None known.

Test: `test_an_erasure_whose_fold_is_overtaken_tries_again_and_does_not_blame_the_disk`, in
`tests/maintenance/test_erasure.py`, which stages the lost race.
