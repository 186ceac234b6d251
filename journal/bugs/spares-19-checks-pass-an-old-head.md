# spares-19: `upgrade`, `verify`, `backup` and `doctor` pass a `head` that was put back

State: fixed

Found by: a tester, a model.

Showed: With `head` put back to before an upgrade, a second `upgrade` exited 0. The next write stopped the store, and
`recover` then refused in the checkout that had every write. The other three exited 0 too.

Cause: Only a write looked for the spare of a later round, and the upgrade stored no spare of its own.

Fix: All four look for that spare, for a rival of the last round, and at the anchor, and advise `recover`.

Cost: A few small requests each.

Test: `tests/copies/test_checks_of_an_old_head.py`, `test_a_head_from_before_the_upgrade_is_not_upgraded_again` and
`test_doctor_finds_a_head_that_was_put_back`.
