# loss-61: a collection through a proxy deletes the only spares

State: fixed

Found by: a tester, a model.

Showed: After a plain `gc` through a proxy that rewrites `Server`, and a lost `head`, `recover` kept 0 of 10 saved writes.

Cause: Each client chose its rule for spares from that header. The collector kept the names of one rule, and the writers had used
the other.

Fix: The rule is [the store's](../waiting-for-spares.md). And a collector stores the unsealed rounds again before it deletes any
spare of them, whatever the rule is or was.

Test: `test_any_collector_leaves_a_spare_of_each_unsealed_round` (removed in 1a16e835), in `tests/replica/test_spares.py`.
