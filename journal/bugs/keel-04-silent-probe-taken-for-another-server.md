# keel-04: `recover --to` takes an unanswered probe for another server

State: fixed

Found by: a tester, a model.

Showed: With 503s for the probe alone, `recover --to` under a second name for its own server left the store forwarding
to itself.

Cause: `require_another_server` refused only if the probe was read back.

Fix: Without `--force`, which closes nothing, the probe must be shown to be absent.

Cost: None: an old place that does not answer needed `--force` before.

Test: `test_a_test_that_is_not_answered_shows_no_other_server`, in `tests/copies/test_waivers.py`.
