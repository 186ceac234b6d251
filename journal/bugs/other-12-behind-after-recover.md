# other-12: after `recover`, a checkout that is only behind exits 10

State: fixed

**Found by** the testers of suspected bugs and of the operator's tools, both models.

**Showed.** It happened after a rollback of more rounds than a checkout holds, and when `head` was lost after a rewind.

**Cause.** Every round of a rolled-back `head` that the checkout could not match was disputed. And the list of earlier
lineages was lost with `head`.

**Fix.** A `head` that the records show to be an earlier state disputes nothing, and the trail decides over the recent
rounds. Earlier lineages are taken from the checkout's rounds and from the names of objects.

**Cost.** A checkout that cannot be proven a prefix keeps its old copy as it catches up.

**Test.** In `tests/copies/test_left_out.py`, `test_a_checkout_that_is_only_behind_catches_up`.
