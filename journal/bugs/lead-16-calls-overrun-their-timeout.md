# lead-16: a transaction can take about twice its timeout

State: open

Found by: a tester, a model.

Showed: Under faults, a far checkout's `transact` took up to 1.9 times its timeout.

Cause: The read and the commit each get a whole timeout, which is what the test shows. The first sightings were not
traced. A transaction that waits in line also starts its timeout again each time that the line moves.

Tried: No fix.

Left to try: One deadline for each call.

Test: In `tests/known_issues/test_open_overruns.py`.
