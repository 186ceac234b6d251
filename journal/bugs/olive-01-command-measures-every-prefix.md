# olive-01: a put on demand measured every overdue prefix

State: fixed

Found by: the tester `olive`, a model. It came with the fix of hazel-01.

Showed: With five empty prefixes at 100 ms, it took 3.7 s in place of 0.9. With 20 rules or more it left a background process.

Cause: Each prefix whose index was not cached cost requests, and an empty one a commit too.

Fix: A command measures one such prefix, chosen at random. The tester's copy then took 1.6 to 2.1 s.

Cost: A store with many rules, and only new checkouts on demand, needs that many commands for a sweep.

Test: `test_a_command_on_demand_measures_only_one_of_many_overdue_prefixes`, in `tests/maintenance/test_overdue_upkeep.py`.
