# handed-08: Three programs work until they take a lease

State: partly fixed

Found by: a tester, a model.

Showed: A plain function that fakes `os.system` at the first lease gets an `export` before its command. A mocked
`ThreadPoolExecutor.submit` gets other arguments. `os.system` as a class attribute, in code loaded later, raises
`TypeError`. 0.2.0 does all three.

Cause: A fake is taken for a tracer's wrapper. Only a mocked class is left unwrapped. A Python function binds as a
method, and the built-in does not.

Fix: A `submit` that is a `Mock` is left alone until it ends. The replacements in `os` are objects, which do not bind.

Cost: None known.

Test: `submit_was_mocked` and `system_as_a_class_attribute` in `tests/leases/test_wrapped_library.py`.

Still open: A plain function that fakes either one. It looks the same as a tracer's wrapper, whose work must be fenced.
Its test is in `tests/known_issues/test_open_handed_on_work_bugs.py`.
