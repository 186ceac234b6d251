# rows-01: a remembered alias that now leads to a clone takes writes

State: fixed

Found by: the author of the fix to [loss-60](loss-60-cloned-server.md), a model.

Showed: A checkout had shown a name to be an alias. The name was then pointed at a clone, and two writers won one key.

Cause: The checkout remembers an alias for good.

Fix: Each process tests the alias again before its first write. It refuses if the listed endpoint does not answer, and
forgets the alias if that lacks the object.

Cost: Three requests for each such process. A checkout that can reach only the alias must have it added with `endpoints
--add`. A name that changes under a running process is part of [loss-60](loss-60-cloned-server.md).

Test: `test_an_alias_that_now_leads_to_a_clone_takes_no_write`, in `tests/copies/test_clones.py`.
