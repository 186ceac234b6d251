# spares-15: a read shows a rival round

State: fixed

Found by: the simulation's seeds 353, 460 and 464, on a server like MinIO.

Showed: `head` was deleted, and a stale swap made it again with a rival round. Until its maker had found the true round's spare and
stopped the store, reads and watches gave records that no commit holds, under the number of a saved commit.

Cause: Only writers asked for a round's spare.

Fix: Unless the server is Amazon S3, a round enters a copy only once it [owns its spare](../showing-only-saved-rounds.md).

Test: `test_no_checkout_shows_a_rival_round`, in `tests/copies/test_rival_rounds.py`.
