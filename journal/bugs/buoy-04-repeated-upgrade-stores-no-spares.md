# buoy-04: a repeated `upgrade` leaves saved writes without a spare

State: fixed

Found by: a tester, a model.

Showed: Spares were throttled, and `upgrade` exited 8. A second run exited 0. `head` was lost, and `recover` lost a
saved write.

Cause: The first run had turned the wait on, so the second skipped the commit that stores the earlier spares.

Fix: `upgrade` stores them itself if the store waits, and its last round does not say that it follows spares.

Cost: One PUT in that case.

Test: `test_a_repeated_upgrade_stores_the_spares_that_the_first_could_not`, in
`tests/replica/test_waiting_for_spares.py`.
