# laptops-01: every laptop sweeps a short keep

State: fixed

Found by: a model, studying [the large fleet](../large-fleet.md).

Showed: In a large fleet, checkouts on demand downloaded the records that were to expire, and filled their links.

Fix: They yield to full checkouts, and wait afresh after another's sweep.

Test: `tests/on_demand/test_on_demand_in_a_large_fleet.py`.
