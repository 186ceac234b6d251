# fold-01: a checkout keeps a second copy of a part whose changes cancel out

`test_five_checkouts_do_the_work_of_one_and_keep_one_copy` failed once on a busy machine. Load was a wrong guess: 16 runs on one core passed.
Table sets have random names, which decide when a fold comes. If a part's only change between two folds was a key that came and went,
the fold wrote the same bytes to a new file. The cache had that name already, so the neighbours kept the old file. It cost only disk space.

A fold now keeps the old file. With seeded names, the five checkouts' files differed at 1 of 60 checks before, and at none of 600 after.

Test: `test_a_part_that_a_fold_leaves_as_it_was_stays_shared`.
