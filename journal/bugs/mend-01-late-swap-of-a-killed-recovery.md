# mend-01: the late swap of a killed recovery hides the writes of the one that won

State: open

Found by: the developer `mend`, a model, on the virtual bucket.

Showed: Two recoveries ran at once, and one was killed while its swap was held up. The other landed, and a write was
saved. `head` was lost again, and the held swap landed. `put --if-absent` of the same key was then saved.

Cause: That swap only requires that `head` is missing. Any recovery's end mark passes for its own, and the winner's anchor
is taken for a leftover if it has the earlier home.

Fix: None was tried. One that lives to be refused withdraws its snapshot ([rerun-02](rerun-02-lost-race-delays-erasure.md)).
For one that is killed, its `head` would have to state which end mark it had seen.

Test: In `tests/known_issues/test_open_recoveries.py`.
