# seal-03: a block that ends while Python is finalizing lets its programs go

State: fixed

Found by: a tester, a model.

Showed: A lease was broken, and its block then ended in a `__del__`. A program that it had started overwrote the next holder's
record. No release has this.

Cause: The fix to final-21 ends such a block without asking the log, yet noted that it had held its lease.

Fix: Its programs stay fenced, as when their holder dies.

Test: `test_a_block_that_ends_with_its_script_does_not_let_its_programs_go`.
