# kyle-03: `recover` lands on a clone behind a remembered alias

State: fixed

Found by: the tester `kyle`, a model.

Showed: An alias came to lead to an older clone, where `recover` succeeded with no `--force`. Later writes there were
refused. But at the listed name the checkout then called the healthy store rolled back, and `recover` offered to discard
its saved writes.

Cause: What the fix of [rows-01](rows-01-alias-that-leads-to-a-clone.md) left, and no regression. `note_own_alias` uses
`original_of` and `is_home`, which trust the checkout's note.

Fix: A recovery tests a remembered alias again, as a writer does. At a clone it refuses. If the test gets no answer, it
exits 7 and names `--force`. A dry run whose keys only read goes by the note.

Cost: One PUT, GET and DELETE, at an unlisted endpoint. A recovery there needs the listed one to answer, or `--force`.

Test: `test_an_alias_that_now_leads_to_a_clone_is_recovered_only_by_force`, in `tests/copies/test_clones.py`.
