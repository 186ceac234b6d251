# forgot-01: a store that has discarded a recovery forgets the place which that one closed

State: fixed

Found by: seed 444 of the chains of disasters.

Showed: A checkout followed a forwarding address, and then recovered the new place with `--discard`, from before the recovery that had made it. The old place was later rolled back and took writes.
The next recovery, in a newer checkout, left it open and said nothing.

Cause: Only the discarded round had recorded that place. The checkout's own note of it reached nobody else.

Fix: A recovery records each place that its checkout has seen closed, as `upgrade` does.

Test: `tests/copies/test_former_places.py`.
