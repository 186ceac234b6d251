# loss-12: after a rehearsal, `recover` drops the healthy store's later writes

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** After `recover --to URL --endpoint OTHER --force`, that checkout's reads exited 10 and advised `recover`,
which called the store rolled back and dropped 5 of 5 saved writes.

**Cause.** The recovery ended by syncing its checkout from the new place, while the checkout's settings still led to the
old one. So it was a billion rounds ahead of the store.

**Fix.** A recovery onto another server leaves the checkout as it was, until it joins there. A checkout that last
followed a store on another server cannot call this one rolled back. The refusal of loss-24 stands behind both.

**Cost.** None known.

**Test.** In `tests/copies/test_left_out.py`,
`test_a_rehearsal_on_another_server_leaves_its_checkout_a_member_of_the_store` and
`test_a_checkout_of_a_rehearsal_does_not_take_the_store_for_rolled_back`.
