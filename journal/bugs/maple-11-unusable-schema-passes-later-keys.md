# maple-11: a large commit passes a schema that its writer cannot use

State: fixed

Found by: a tester, a model, by reading.

Showed: A writer whose validator could not compile a schema saved a bad value under it, if the round's maker could.

Cause: The writer stopped checking at the first key that it refused, and left only that key to the round, which admitted it.

Fix: Its findings carry that refusal, which stands while the rules are the same.

Test: `test_a_large_commit_is_refused_if_only_its_writer_cannot_use_the_schema`, in `tests/rules/test_schemas.py`.
