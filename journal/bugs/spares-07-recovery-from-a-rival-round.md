# spares-07: a checkout that read a rival round recovers without the saved one

State: fixed

Found by: a tester, a model.

Showed: `head` was put back by one round and took a write, which met the saved round's spare and stopped the store. A
checkout had read the rival meanwhile. `recover` there succeeded without `--discard`, and dropped the saved write. Other
checkouts could refuse, and advise recovering in one that had the rival. In 150 simulated runs that deleted and put back
`head` under load, 7 lost a write so. On 0.2.3, 2 lost one.

Cause: A recovery read only the spares that were later than its copy, by round or by date. The saved round had the same
number as the rival, and was older.

Fix: It also reads the spares of its own last round, and so refuses. The same 150 runs lose nothing. In 32 of them every
checkout refuses without `--discard`, since it cannot tell that no older release reported the rival.

Cost: One more GET in a recovery.

Test: `test_a_checkout_that_read_a_rival_round_does_not_recover_without_the_saved_one`, in
`tests/copies/test_rival_rounds.py`.
