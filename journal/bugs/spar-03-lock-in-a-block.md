# spar-03: `lock` inside a Python lease's block stops its command in an outage of 17 s

State: fixed

Found by: the tester `spar`, a model.

Showed: It exited with 6 after 17.3 s of 503s, though the outer lease survived. 18 s is promised.

Cause: The command is held to the outer lease's deadline too, and only `lock`'s own renewals were brought
forward for tide-08.

Fix: A block's lease is renewed as early, once the block has started a program. Its renewer is told so too.

Cost: At the default TTL, such a block sends a PUT every 6.4 s on average, in place of every 9.5 s.

Test: `test_a_block_that_has_started_a_program_is_renewed_as_early_as_a_commands_lease` in
`tests/leases/test_renewals_follow_work.py`.
