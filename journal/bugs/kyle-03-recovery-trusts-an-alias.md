# kyle-03: `recover` lands on a clone behind a remembered alias

State: open

Found by: the tester `kyle`, a model.

Showed: An alias came to lead to an older clone, where `recover` succeeded with no `--force`. Later writes there were
refused. But at the listed name the checkout then called the healthy store rolled back, and `recover` offered to discard
its saved writes.

Cause: What the fix of [rows-01](rows-01-alias-that-leads-to-a-clone.md) left, and no regression. `note_own_alias` uses
`original_of` and `is_home`, which trust the checkout's note.

Fix: None was tried. It could use `takes_writes`.

Test: In `tests/known_issues/test_open_recoveries.py`.
