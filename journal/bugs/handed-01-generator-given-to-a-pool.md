# handed-01: A generator that is given to `Pool.map` or `Pool.imap` is not fenced

State: fixed

Found by: a tester, a model.

Showed: A holder was paused past its TTL. Its generator's write, or that of a program that the generator started,
overwrote the next holder's record.

Cause: Only the function was wrapped. `map` read the iterable with the blocks set aside, and `imap` reads it in the
pool's thread.

Fix: `map` and its kin read it first, in the block. `imap` reads it in a context that works for the block. An iterable
that has a length and is given to `map` is still read by the pool's thread, which counts as any other thread.

Cost: None known.

Test: `generator_given_to_map` and `generator_given_to_imap` in `tests/leases/test_wrapped_library.py`.
