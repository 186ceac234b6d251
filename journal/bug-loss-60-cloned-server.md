# loss-60: cloned server

State: open

Found by: the `suspects` tester, a model.

Showed: A clone of the server's disk takes writes and grants leases beside the original.

Cause: `replica/residence.py` tells a copy by its objects' dates, which a clone keeps. A store must still be usable
through another endpoint, and the clone looks just like that.

No fix has been made. Meanwhile: Let no checkout reach a clone while the original is live.

Test: `test_a_clone_of_the_server_grants_no_lease_that_is_held_at_the_original`, in `tests/known_issues/`, expected to
fail.
