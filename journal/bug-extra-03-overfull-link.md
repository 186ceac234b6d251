# extra-03: overfull link

State: open

Found by: the project's own measurements.

Showed: A holder that stays over twice its TTL behind the log, on an overfull link, loses its lease, so its job can
start again.

Cause: Renewals alone cannot show that a grant is still open, so a holder needs a recent `head`. See [Full
links](full-links.md#what-remains).

No fix has been made. Meanwhile: Raise `--ttl` on slow links.

Test: `test_a_holder_on_an_overfull_link_keeps_its_lease`, in `tests/known_issues/`, expected to fail.
