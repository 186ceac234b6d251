# known-01: a write that is saved as the disk fails is read past

State: fixed

Found by: a model's test that fails each operation on a checkout's files in turn. It was not shown on real processes.

Showed: The disk began to give errors between a put's swap and its arrival in the copy. The put was called saved. Once the
disk was back, offline reads gave the old value. In the same way, one failed look at `owed/` let a read miss a write that a
full disk had kept out. Errors while finding the checkout or tidying it came out as a bare `OSError`.

Cause: `Checkout._noted` took a copy that could not be read for one that would never answer again. `os.access` gives the same
answer for a failure as for an absent folder.

Fix: Such a write ends as `OutcomeUnknown`, unless its checkout has been deleted. `owed/` and `doubts/` are listed, which
fails aloud. The other errors are `DiskError`.

Cost: None.

Later: A tester found a case that this fix missed: dates-05.

Test: `tests/promises/test_every_failed_file_operation.py`.
