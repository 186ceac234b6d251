# tide-08: `lock` stops its command in an outage of 16 to 18 s

State: fixed

Found by: a tester, a model.

Showed: In an outage of 17.5 s, one or two of twelve `lock`s exited with 6, though a lease is promised to survive 18 s.

Cause: The command gets SIGTERM 3.15 s before the deadline, which left only about 15 s after a renewal that was 10 s
old.

Fix: `lock` renews that much sooner.

Cost: At the default TTL, a `lock` sends a PUT every 6.4 s on average, in place of every 9.5 s.

Test: `test_a_commands_lease_always_has_an_outage_of_18_s_in_hand_before_its_sigterm` in
`tests/leases/test_renewals_follow_work.py`.
