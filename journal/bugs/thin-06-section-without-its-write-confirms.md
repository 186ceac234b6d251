# thin-06: a narrow checkout calls its own saved write absent

State: fixed

Found by: a tester, a model, by reading.

Showed: The bucket was put back to before a write that a narrow checkout had saved and not yet shown. If one request for `head` then failed, `get` called the record absent. A wide checkout raises `Diverged`.

Cause: A poll took the section's rounds, and counted as a confirmation, before it looked for the saved round among them. When the ordinary read that followed failed, the confirmation stood. Polls of a mirror never looked.

Fix: It looks first. A section of `head` that ends before that round confirms nothing, and no thin rounds, from either place, pass it with another chain.

Test: `test_a_section_that_lacks_its_write_confirms_nothing_even_if_the_next_request_fails`, in `tests/narrow/test_narrow_writes.py`.
