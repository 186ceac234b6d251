# voe-02: a typed read is refused if its type computes a stored long number again

State: open

Found by: the tester `voe`, a model. It came with the fix of mere-01.

Showed: With `balance = credit - debit` in `__post_init__`, 102 of 300 records were refused.

Cause: The result equals the stored number's float, while the second decoding's is neither that nor its stand-in.

Tried: No fix. That of mere-01 stays, since a refusal is better than a wrong value.

Left to try: Take a twin that is no stand-in as proof that the type computed the field.

Test: In `tests/known_issues/test_open_long_numbers.py`.
