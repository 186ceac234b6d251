# spares-15: a read shows a rival round

State: partly fixed

Found by: the simulation's seeds 353, 460 and 464, on a server like MinIO.

Showed: `head` was deleted, and a stale swap made it again with a rival round. Until its maker had found the true round's spare and
stopped the store, reads and watches gave records that no commit holds, under the number of a saved commit.

Cause: Only writers asked for a round's spare.

Fix: Unless the server is Amazon S3, a round enters a copy only once it [owns its spare](../showing-only-saved-rounds.md).

Test: `test_no_checkout_shows_a_rival_round`, in `tests/copies/test_rival_rounds.py`.

Still open: Keys that only read cannot store a spare. So if a writer dies between its swap and its spare, their current
reads fail until a checkout that may write has read the round. No fix was tried. Showing the round before would need
proof that the spare is absent, which [one 404 is not](../showing-only-saved-rounds.md). The test of this is in
`tests/known_issues/test_open_stopped_upkeep.py`.
