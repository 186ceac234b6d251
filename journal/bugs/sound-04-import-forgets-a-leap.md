# sound-04: an import makes a checkout forget that both dates leapt

State: fixed

Found by: the tester `sound`, a model.

Showed: After a leap of 30 minutes and anyone's import of 30,000 records, `gc` deleted a new record with a `keep` of 20
minutes.

Cause: A copy that was built from a snapshot began with no stamp and no leaps.

Fix: It takes over the leaps of the copy that it replaces, and any since that one's last stamp. Other ways to lose them
remain, under [loss-72](loss-72-two-dates-ahead-expire-records.md).

Test: `test_an_import_makes_no_checkout_forget_that_both_dates_leapt` in `tests/maintenance/test_expiry.py`.
