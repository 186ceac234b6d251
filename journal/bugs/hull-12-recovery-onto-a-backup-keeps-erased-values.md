# hull-12: after the whole store is lost, a recovery onto its backup keeps erased values

State: fixed

Found by: the tester `hull`, a model, who saw that three tests had dropped this case.

Showed: The recovery is refused. With `--discard` it leaves the backup's old objects, and warns of them. 0.3.0 deleted
them.

Cause: The fix of loss-81 no longer takes equal records for proof that the backup is of the same history, and with the
trail lost nothing else proves it. The fix stays, since deleting the last copy of a commit is worse.

Fix: A checkout keeps *footprints*: four bytes of each round that it forgets, and the two ends of each proven leap to a
snapshot. A recovery takes a path through them for proof.

A checkout that never passed through the backup's last round has no such proof, as if it joined later or leapt over it.
It still refuses, advises an empty prefix, and with `--discard` says to erase again. That is safe, and as the manual
promises: for all that it knows, the backup holds the last copy of a commit.

Cost: Up to 4 MiB in each checkout, which covers some 500,000 rounds at least. Forgotten rounds are read once more.

Test: `tests/copies/test_footprints.py`.
