# other-28: long fraction

State: open

Found by: the `leads` tester, a model.

Showed: A fraction of over 4,300 characters is saved, and `add` then refuses it.

Cause: `protocol/documents.py` relies on the decoder, which limits only integers.

No fix has been made. Meanwhile: Store it as text.

Test: `test_a_fraction_past_the_limit_on_numbers_is_refused`, in `tests/known_issues/`, expected to fail.
