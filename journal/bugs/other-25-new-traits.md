# other-25: writes failed for a minute after new `traits` were uploaded

State: fixed

Found by: the `connector` tester, a model.

Showed: After a denied write, an open database ignored new `traits` for up to a minute.

Cause: `bucket/traits.py` read them again at most once in 60 s.

Fix: They are read after every denial of a conditional write. A gap of one second was tried first, and was not enough: a
checkout that has been denied gives up sooner than that.

Cost: A denied write costs up to two more requests for each try.

Test: `test_an_open_database_reads_new_traits_at_its_next_denial`, in `tests/bucket/test_traits.py`.
