# oxbow-06: a program that was started outside every block, and cannot see its holder's file, is not fenced

State: fixed

Found by: the tester `oxbow`, a model, by reading.

Showed: handed-03's proof was said to cover this case, and does not. Such a program writes past a lost lease if the block hands it work. It
still has the holder's limit, so it can be told from a user's own command.

Cause: A missing file refuses only a program that was started under a lease or an unforgotten loss.

Not chosen then: Refusing whenever a trace leads to no file. That would refuse all that a holder starts in a sandbox, even if no lease
is ever lost. It is a trade, and no proof.

Fix: The trade is taken, as part of [one rule](../losses-are-never-forgotten.md). Any program with a holder's limit needs that holder's
file. One that started before the first lease has no limit, which is handed-03.

Test: `test_a_program_of_a_holder_needs_its_file` in `tests/leases/test_missing_holder_files.py`.
