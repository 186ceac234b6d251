# firth-03: on a busy disk, a write that times out freezes the event loop

State: fixed

Found by: a tester, a model.

Showed: With syncs of 3 s, a served put timed out, and a client that renewed on time lost its lease.

Cause: The fix of rows-03 synced the abandoned write's flag on the loop.

Fix: The flag is not synced. The id stays in its note, which is, until it is settled.

Cost: None known.

Test: `test_an_abandoned_write_stays_in_its_note_until_it_is_settled` in `tests/writer/test_late_landings.py`.
