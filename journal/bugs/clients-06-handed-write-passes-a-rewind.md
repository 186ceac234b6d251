# clients-06: a handed-off write that is taken back is sent again past a rewind

State: fixed

Found by: the clients tester, a model.

Showed: A `put` that its host had sent before a rewind was taken back, exited 0, and overwrote the rewound record.

Cause: The command made its write anew, under whatever lineage it then found.

Fix: The id tells the round at which the host sent it, and the new write keeps the lineage of that round.
Since 0.3.0 [the host tells it the lineage](../shell-jobs.md#the-read-before-each-write).

Cost: It brought [ci-02](ci-02-conflict-with-an-earlier-rewind.md).

Test: `test_a_write_that_is_taken_back_from_its_host_does_not_pass_a_rewind` in `tests/writer/test_interruptions.py`.
