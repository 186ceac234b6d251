# other-25: new traits

State: open

Found by: the `connector` tester, a model.

Showed: After a denied write, an open database ignores new `traits` for up to a minute.

Cause: `bucket/traits.py` reads them again at most once in 60 s.

No fix has been made. Meanwhile: Wait, or open it again.

Test: `test_an_open_database_reads_new_traits_at_its_next_denial`, in `tests/known_issues/`, expected to fail.
