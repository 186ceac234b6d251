# operator-05: an older release's `recover` puts an upgraded store back in format 1

State: open

Found by: the tester of the operator's tools, a model.

Showed: `head` was damaged after the upgrade, before any segment of format 2 was sealed. `recover` by an older release
exited 0 with 1 of 61 records.

Cause: Old salvage meets the format's number only in an envelope, and rounds have none.

No fix has been tried. The released code cannot change. An extra segment, uploaded by `upgrade`, might stop it.

Test: none, since it takes the older release's program.
