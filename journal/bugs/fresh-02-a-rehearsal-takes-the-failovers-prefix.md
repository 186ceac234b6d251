# fresh-02: a rehearsal, as the manual gave it, takes the real failover's prefix

State: fixed

Found by: a tester, a model, in the [newcomer's check](../a-newcomer.md).

Showed: The manual's rehearsal was the failover with one flag changed. After it the real failover was refused, with the advice "If it is healthy, join it".
A team that did so would have gone on from the day of its rehearsal, in a store that can never retire the original.

Cause: Both used one folder and one prefix, and the refusal did not allow for a rehearsal.

Fix: The rehearsal has its own commands, folder and prefix. The refusal first says to use an empty prefix if that store was a rehearsal.

Cost: None.

Test: `test_the_recipe_for_a_lost_region` in `tests/docs/test_docs_examples.py` now rehearses first.
