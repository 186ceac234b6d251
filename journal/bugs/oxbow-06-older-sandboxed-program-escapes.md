# oxbow-06: a program that was started outside every block, and cannot see its holder's file, is not fenced

State: open

Found by: the tester `oxbow`, a model, by reading.

Showed: handed-03's proof was said to cover this case, and does not. Such a program writes past a lost lease if the block hands it work. It
still has the holder's limit, so it can be told from a user's own command.

Cause: A missing file refuses only a program that was started under a lease or an unforgotten loss.

Not chosen: Refusing whenever a trace leads to no file. That would refuse all that a holder starts in a sandbox, even if no lease
is ever lost. It is a trade, and no proof.

Test: `test_an_older_program_that_cannot_see_its_holders_file_is_fenced` in `tests/known_issues/test_open_untraced_work.py`.
