# pine-05: a record that was put back gained a null that its type could not read

State: fixed

Found by: the tester `pine`, a model. It came with the fix of ivy-04.

Showed: With `note: str = None` added to the dataclass, one read and put made every later typed read fail. A default of infinity got the put refused.

Cause: nutmeg-02's rule covered only fields with `init=False`.

Fix: It covers every default that only the class holds. One that holds an infinity inside it, or as a `Decimal`, is still refused with a clear error.

Test: `test_a_record_that_is_put_back_can_still_be_read_by_a_type_with_loose_defaults`, in `tests/api/test_unchanged_values.py`.
