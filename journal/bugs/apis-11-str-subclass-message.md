# apis-11: a message of a `str` subclass fails the process's other writes

State: fixed

Found by: a tester, a model.

Showed: One write with such a `message`, as from numpy, made all 21 of a `gather` raise. A job that returned one ran
three times.

Cause: The message was checked, and stored as it came. msgspec refuses a subclass as the round is packed.

Fix: `require_message` gives a plain `str`, which every write uses.

Cost: None.

Test: `test_a_message_may_be_of_a_subclass_of_str`, in `tests/api/test_unusual_programs.py`.
