# hang-11: a combiner that cannot read the inbox starves all other writers

State: fixed

Found by: the `earlier` tester, a model.

Showed: It saved 480 writes of its own, and the others 1 to 3.

Cause: It won every race for `head`, so nobody could take its place.

Fix: After a second of swapping while deaf, it leaves the log alone for two. See
[a round's budget](../round-budget.md#a-combiner-that-cannot-hear).

Cost: A deaf writer pauses for 2 s at a time.

Test: `test_whoever_makes_the_rounds_cannot_read_the_inbox` in `tests/writer/test_fairness.py`;
`test_a_combiner_that_finds_itself_deaf` in `tests/transcripts/test_writer_stories.py`.
