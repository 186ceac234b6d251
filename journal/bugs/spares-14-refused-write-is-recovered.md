# spares-14: a write is called refused, and a recovery keeps it

State: fixed

Found by: a tester, a model, in the simulation's seed 460, on a server like MinIO. It was not tried on 0.2.3.

Showed: A write won its round and stored its spare. `head` was then lost, a stale swap made it again with a rival round, and the
write's checkout read that. The caller got `Unavailable`, which says that nothing was written, but `recover` kept the write.

Cause: A round was confirmed only if it held a decision on the write. So a rival counted as proof that the write had not
landed. Three more verdicts skipped the confirmation: a precondition that the local copy found unmet, an `outcome` of "not saved",
and any `outcome` for keys that only read.

Fix: `WriteState` counts only confirmed rounds as proof. A refusal by the local copy is held until its round is confirmed, and
`outcome` confirms the newest round whenever its answer may rest on it. Keys that only read get `OutcomeUnknown` until the spare is there.

Cost: Two GETs at once before such a refusal, in a store that waits. A write with no precondition that has lost a race stays in
doubt and is sent again under its id, which costs nothing. In four simulated workloads of 4 to 40 such writers, with four seeds each, times and
requests did not change. Confirming after every lost race made no clear difference either, but for 10 writers 1.2 s away,
whose p99 went from 18 to 23 s.

Test: `test_a_rival_round_does_not_prove_that_a_write_never_landed` and those after it, in `tests/copies/test_rival_rounds.py`.
