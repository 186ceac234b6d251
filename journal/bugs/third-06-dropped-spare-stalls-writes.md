# third-06: a spare that an outage swallowed holds up writes after it

State: fixed

Found by: a tester of the last fixes, a model.

Showed: On MinIO, a small put took up to 32 s after an outage had ended.

Cause: The spare's timeout lacked the limit of other small requests, and the fix of spares-05 let it grow through an
outage.

Fix: It has that limit, and no upload is tried while a look at the spare times out.

Cost: None known.

Test: `test_a_spare_that_an_outage_swallowed_holds_up_no_write_for_long`, in `tests/replica/test_spares.py`.
