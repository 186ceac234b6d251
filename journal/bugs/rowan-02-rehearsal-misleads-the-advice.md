# rowan-02: a rehearsal at a former prefix gets the real store's recovery the wrong advice

State: fixed

Found by: the tester `rowan`, a model.

Showed: `recover` refused, and said to set the real writes aside or to use the rehearsal. 0.3.0 does so too.

Cause: The rehearsal passes for a former place that has opened again.

Fix: A rehearsal's rounds are later than the store's departure, so it gets the refusal for a place that has gone on. That advises
`recover --to` the store's own URL, with `--force`.

Test: `test_the_advice_recovers_the_real_store_beside_a_rehearsal_at_a_former_place`, in `tests/copies/test_former_places.py`.
