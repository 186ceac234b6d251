# isle-02: a slow served commit is never answered beside a busy process of its checkout

State: fixed

Found by: a tester, a model.

Showed: A commit of 12 MB on a link of 10 Mbit/s was uploaded again and again, with no answer, until a second `serve` of
the checkout stopped writing.

Cause: The fix of loss-67. Each of the neighbour's writes waited 2 s for it, and then cancelled it.

Fix: While all its writing clients live, `serve` counts up in its note. A neighbour that sees two counts knows that they
outlived the start of its call, and goes ahead.

Cost: 40 small writes a second to the note while a served write is under way.

Test: `test_a_neighbour_does_not_cancel_the_slow_write_of_a_living_client` in `tests/cli/test_rpc.py`.
