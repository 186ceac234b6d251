# ci-15: a test of the machine's cache damaged a table that no restore needs

State: fixed

Found by: CI at 1fc4424, after the same commit had passed.

Showed: `test_checkouts_on_one_machine_share_parts_but_not_damage` saw no download where it expected one.

Cause: It damaged the first file that the cache's folder listed. Five of about 13 files there are tables that the first copies
built from later rounds, and no restore downloads those. The snapshot's files have other names in each run, so now and then one
of the five came first. Of twelve trials with other files, just the four that hit one of those saw no download. The product was right.

Fix: The test damages the snapshot's first part, by name. Its assertions are the same.

Test: the same.
