# other-42: a rehearsed recovery stopped joins of the live store on its machine

State: fixed

Found by: a tester, a model.

Showed: `join` of a checkout on demand exited with 7 every time.

Cause: The rehearsal left tables in the machine's cache under the store's id, at a far later round. They were taken for
news of a later `head`. A poll then asks once more, but the join that makes a copy whole gave up.

Fix: Only a poll takes that hint. Keying the tables by address too would not have helped after a rollback, and they are
used only once the chain proves them.

Cost: None.

Test: `test_a_rehearsed_recovery_does_not_stop_a_join_on_its_machine` in `tests/checkout/test_leftovers_of_others.py`.
