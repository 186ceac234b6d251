# hang-12: one caller's prefix deletes hold others up

State: fixed

Found by: the `earlier` tester, a model.

Showed: Other checkouts' puts waited 10 to 17 s.

Cause: A round was sized by its requests, and not by what lay under their prefixes.

Fix: The judge counts its reads and ends the round at a budget, and a costly write is judged ahead by its own writer.
See [a round's budget](../round-budget.md#what-is-counted).

Cost: Costly writes take more rounds.

Test: `test_many_prefixes_deleted_at_once` and `test_a_commit_of_very_many_prefixes_is_searched_by_its_own_writer` in
`tests/writer/test_fairness.py`.
