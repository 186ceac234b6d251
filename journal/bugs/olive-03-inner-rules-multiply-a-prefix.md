# olive-03: many inner rules made a tiny prefix seem large

State: fixed

Found by: the tester `olive`, a model. It came with the fix of hazel-01.

Showed: With 40 longer rules under it, commands on demand never swept a prefix in a store of 300 kB.

Cause: Each range between those rules counted the same file again.

Fix: The files are counted once, over the whole prefix. In a large store, each range still counts a block.

Test: `test_a_command_on_demand_expires_a_prefix_of_a_small_store_whatever_rules_lie_under_it`, in `tests/maintenance/test_overdue_upkeep.py`.
