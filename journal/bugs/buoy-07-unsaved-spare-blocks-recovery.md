# buoy-07: an unsaved write on a `head` that was put back blocks `recover`

State: open

Found by: a tester, a model.

Showed: A writer stored its spare, saw the anchor and stopped the store. Its DELETE of the spare was throttled.
`recover` then exited 10 in the checkout that had every saved write.

Cause: The spare is stored before the anchor is known, and only that DELETE takes it back.

Fix: None was tried. The stop notice could name the round's chain, and a recovery could pass over that round.

Cost: None.

Test: `tests/known_issues/test_open_spare_waits.py`.
