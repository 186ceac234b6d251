# other-19: polling without follow

State: open

Found by: the `core` and `local` testers, which are models.

Showed: With `follow=False`, polling goes on after `sync(to=)` has waited.

Cause: The wait in `checkout/checkout.py` starts the poller, and nothing stops it.

No fix has been made. Meanwhile: Close the database.

Test: `test_a_database_that_does_not_follow_stops_polling_after_a_wait`, in `tests/known_issues/`, expected to fail.
