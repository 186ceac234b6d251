# handed-08: Three programs work until they take a lease

State: open

Found by: a tester, a model.

Showed: A plain function that fakes `os.system` at the first lease gets an `export` before its command. A mocked
`ThreadPoolExecutor.submit` gets other arguments. `os.system` as a class attribute, in code loaded later, raises
`TypeError`. 0.2.0 does all three.

Cause: A fake is taken for a tracer's wrapper. Only a mocked class is left unwrapped. A Python function binds as a
method, and the built-in does not.

Fix: None was tried, for lack of time.

Test: `tests/known_issues/test_open_handed_on_work_bugs.py` has the first.
