# rows-05: a recovery can miss a saved write of a machine whose clocks run slow

State: fixed

Found by: a model, by reading the manual. A test then showed it.

Showed: A writer's clocks all but stood still while its spare was held up. A recovery that could not store its end mark
went on without the write, which was then called saved.

Cause: Without the mark, a recovery rests on a [time bound](../waiting-for-spares.md#a-time-bound-in-place-of-the-mark).

Fix: A recovery does not finish until the mark is stored, or `--without` names it. A second run stores the marks that
the first could not, and keeps a write that came meanwhile.

Cost: While that name cannot be written, `recover` exits 7 or 8, and the store takes no write.

Test: `tests/copies/test_recovery_evidence.py`.
