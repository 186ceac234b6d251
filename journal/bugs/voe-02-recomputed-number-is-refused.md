# voe-02: a typed read is refused if its type computes a stored long number again

State: fixed

Found by: the tester `voe`, a model. It came with the fix of mere-01.

Showed: With `balance = credit - debit` in `__post_init__`, 102 of 300 records were refused.

Cause: The result equals the stored number's float, while the second decoding's is neither that nor its stand-in.

Fix: A field whose second decoding is a float that the value holds nowhere was computed, so it stays as the type made it.
Every float between a number and its stand-in is one that the value holds, so a bound or a sort cannot give such a one.

Test: `test_a_type_may_compute_a_stored_long_number_again`, in `tests/api/test_unchanged_values.py`.
