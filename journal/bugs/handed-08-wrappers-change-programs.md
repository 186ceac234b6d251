# handed-08: Three programs work until they take a lease

State: fixed

Found by: a tester, a model.

Showed: A plain function that fakes `os.system` at the first lease gets an `export` before its command. A mocked
`ThreadPoolExecutor.submit` gets other arguments. `os.system` as a class attribute, in code loaded later, raises
`TypeError`. 0.2.0 does all three.

Cause: A fake is taken for a tracer's wrapper. Only a mocked class is left unwrapped. A Python function binds as a
method, and the built-in does not.

Fix: A `submit` that is a `Mock` is left alone until it ends. The replacements in `os` are objects, which do not bind.

Cost: None known.

Test: `submit_was_mocked` and `system_as_a_class_attribute` in `tests/leases/test_wrapped_library.py`.

Left open in 0.2.3: A plain function that fakes either one. It looks the same as a tracer's wrapper, whose work must be fenced.

Fixed in 0.3.0: [Fences now fail safe](../failing-safe.md), so a tracer's work is fenced without a wrapper, and whatever
hides the original is left alone. `test_a_faked_os_system_and_submit_get_their_arguments_as_given` is in
`tests/leases/test_unlabelled_programs.py`.
