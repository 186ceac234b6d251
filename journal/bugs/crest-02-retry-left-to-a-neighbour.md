# crest-02: a process that is behind its neighbours leaves its retries to them

State: fixed

Found by: tracing the virtual fleet's slowest runner. It may be the one that [sent nothing for 38 s](../where-the-time-goes.md#the-whole-large-fleet) in the whole fleet, which was not traced.

Showed: After a few refusals, a runner sent no poll for 6 s while its machine's other two kept up. No answer was wrong.

Cause: Where reads are scarce, a machine's processes share their tries, so each neighbour's poll put off its own. But it could not use their news. Once its pause had grown to their pace, its turn came only by chance.

Fix: Only a process that can take the machine's news shares its tries.

Test: `test_a_process_that_cannot_use_its_neighbours_news_does_not_leave_its_tries_to_them`, in `tests/replica/test_scarce_reads.py`.
