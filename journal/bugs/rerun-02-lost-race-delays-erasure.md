# rerun-02: a recovery that was throttled, and lost a race, holds up erasure for ten minutes

State: fixed

Found by: the case of leak-14, run again.

Showed: `gc --keep-history 0` exited 1, and said to run it again in ten minutes.

Cause: Since gale-05, a refused recovery kept its upload if one of its swaps got no answer, since that swap may yet land.

Fix: It deletes the upload all the same if another recovery has landed. Its own `head` would lack that one's writes.

That alone failed a test. If `head` was lost again and the late swap landed, nobody could join, and `recover` said that
the store was already recovered. So a recovery that has not opened, and whose snapshot is gone, now counts as overtaken.
It takes no write, and the next recovery keeps the winner's.

Cost: Two listings where a recovery's end mark is checked.

Test: The two tests of a lost race in `tests/copies/test_recovery_evidence.py`.
