# ivy-02: a piped key lost its leading byte-order mark

State: fixed

Found by: the tester `ivy`, a model. 0.3.0 has it too.

Showed: `scan --keys | get --stdin` gave the record `ann` for the key U+FEFF `ann`.

Cause: `--stdin` drops a mark at the start of its input, and such a key was printed bare.

Fix: It is printed as a JSON string.

Test: `test_a_first_key_that_starts_with_a_byte_order_mark_keeps_it_through_a_pipe`, in `tests/cli/test_cli_many_keys.py`.
