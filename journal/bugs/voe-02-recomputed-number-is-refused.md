# voe-02: a typed read is refused if its type computes a stored long number again

State: a stated limit

Found by: the tester `voe`, a model. It came with the fix of mere-01.

Showed: With `balance = credit - debit` in `__post_init__`, 102 of 300 records were refused.

Cause: The result equals the stored number's float, while the second decoding's is neither that nor its stand-in.

Tried: 39be942 took a twin that the value holds nowhere as proof that the type had computed the field. The tester `gum` broke that:
with 1.00000000000000001 stored and `if self.x > 1.0: self.x = 0.0`, the read silently gave 1.0. Only the twin had been computed.
It was undone, since a refusal is better than a wrong value. `test_a_number_is_not_rounded_because_a_type_replaced_its_stand_in` holds that case.

The limit: [By rule](../converting-values.md), a read is refused if anything but the long number differs between its two floats.
A difference of two long numbers does. The message names `Decimal`.

Test: `test_a_read_is_refused_if_rounding_changes_what_the_type_does`.
