# spares-14: a write is called refused, and a recovery keeps it

State: open

Found by: a tester, a model, in the simulation's seed 460, on a server like MinIO. It was not tried on 0.2.3.

Showed: A write won its round and stored its spare. `head` was then lost, a stale swap made it again with a rival round, and the
write's checkout read that. The caller got `Unavailable`, which says that nothing was written, but `recover` kept the write.

Cause: From reading, `read_decisions` takes the rival for that round, and so for proof that the write did not land.

The same tester found two gaps in the simulation's checker. It requires a recovery to keep only what the operator's checkout had, so
one that salvages nothing passes. And it takes a saved write in a rival round for one that was lost with the bucket, if its number
is past the winner's.

Test: `test_a_write_whose_checkout_reads_a_rival_round_is_not_called_refused`, in `tests/known_issues/test_open_rival_rounds.py`.
