# hemlock-03: a late spare is confirmed by a listing from before a collection

State: fixed

Found by: a model's review of the fix of [yew-02](yew-02-late-spare-old-anchor.md), and then a test in virtual time.

Showed: As in yew-02, but the maker could not read the anchor, and had checked other traces before it stored its spare. Two writers won one key.

Cause: Only an anchor that had been read was read again.

Fix: The traces that stand in for the anchor count for 2 s too.

Test: `test_a_late_spare_is_checked_again_if_the_anchor_could_not_be_read_before_it` in `tests/replica/test_shortcuts.py`.
