# ivy-04: a dataclass was written without the fields that held its class's defaults

State: fixed

Found by: the tester `ivy`, a model. 0.3.0 has it too.

Showed: A transaction read old records with a type that had gained `state: str = "open"`, and put them back. They still had no `state`.
A field with `init=False` and a default was never stored.

Cause: msgspec writes only what is in the instance's `__dict__`. Its decoder and Python's `__init__` both leave such a default on the class.

Fix: Each dataclass in the value is read field by field first.

Cost: A dataclass or a struct is walked once in Python before it is written.

Test: `test_a_dataclass_is_written_with_the_defaults_that_only_its_class_holds`, in `tests/api/test_unchanged_values.py`.
