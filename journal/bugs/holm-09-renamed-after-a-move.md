# holm-09: a recovery unlists the store's only endpoint, after a move and a renaming

State: partly fixed

Found by: the tester `holm`, a model.

Showed: A checkout from before the move recovered through the removed name. Writes through the new one then exited 12.

Cause: What gale-12 left. Since holm-01, a later home that shares no name with the remembered one is taken for another
server's.

Fix: The `home` record also lists the names that were removed on that server, and those count as shared. Believing any
later home caused holm-01 and holm-05. The records of departures were not used, since a forced recovery changes servers
without one.

Cost: A field that older releases pass over.

Test: `test_a_renaming_of_the_server_since_a_move_is_kept`, in `tests/copies/test_outdated_recoverers.py`.

Left open in 0.4.0: A change of endpoints by release 0.3.0 states no removed names.

Since [format 4](../format-4.md): `upgrade` notes the names that the records of moves on this server give, back to the last recovery.
The test is `test_the_upgrade_notes_the_names_that_an_older_releases_renaming_removed`.

Still open: If 0.3.0 made the move too, no record has those names. The test is in `tests/known_issues/test_open_second_stores.py`.
