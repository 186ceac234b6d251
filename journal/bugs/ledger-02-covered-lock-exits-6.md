# ledger-02: `lock` exits 6 though the lease covered all of the work

State: fixed

Found by: a tester, a model.

Showed: A holder was cut off just as its work ended, and its release got through after a takeover. `lock` exited 6, and
a block raised `LeaseLost`. Had it stayed cut off, both would have succeeded with a warning.

Cause: Any refusal of the release was taken for a break.

Fix: A refusal that comes after the deadline counts as one only if the log still shows this grant, broken. Otherwise
the release only logs a warning, as one that gets no answer does.

Cost: Work that such a block left running is not let go.

Test: `test_a_release_that_comes_after_the_deadline_raises_only_for_a_break` in `tests/leases/test_outages.py`.

Later: A break was not reported if a takeover had followed it before the release got through. Such a release now reads the
log from the last round that showed its grant open, up to the grant's end. The test is
`test_a_break_is_reported_though_a_takeover_came_before_the_release`, in the same file.
