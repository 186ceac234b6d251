# cairn-01: a program that an exit handler starts is refused after a lease that ended well

State: fixed

Found by: the tester `cairn`, a model, by reading and then on real processes. It was never released.

Showed: A script registered an `atexit` handler that ran `bucketlog put`, and then held and released a lease. The put exited with 6, saying that
it could not see its holder's file. On 0.4.0 it was saved.

Cause: Since [oxbow-06](oxbow-06-older-sandboxed-program-escapes.md), any program with a holder's limit needs that holder's file. An exit handler removes
a file that can refuse nothing, unless a descendant has the limit. Handlers that were registered earlier run later, and their programs still inherited it.

Fix: The limit lasts no longer than the file. The holder takes it off before it looks for descendants. A later block brings back both.

Test: `test_a_program_of_a_holder_needs_its_file[at exit, after a release]` in `tests/leases/test_missing_holder_files.py`.
