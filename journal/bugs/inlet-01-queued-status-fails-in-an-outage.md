# inlet-01: in an outage, a served `status` that waits its turn fails

State: fixed

Found by: a tester, a model.

Showed: Behind a `sync`, it gave error 7 in place of reporting the outage.

Cause: The second fix of pier-02 cut it short from outside.

Fix: It then describes the checkout offline, with that problem.

Cost: None known.

Test: `test_a_status_that_waits_its_turn_reports_an_outage` in `tests/cli/test_rpc.py`.
