# ledger-02: `lock` exits 6 though the lease covered all of the work

State: partly fixed

Found by: a tester, a model.

Showed: A holder was cut off just as its work ended, and its release got through after a takeover. `lock` exited 6, and
a block raised `LeaseLost`. Had it stayed cut off, both would have succeeded with a warning.

Cause: Any refusal of the release was taken for a break.

Fix: A refusal that comes after the deadline counts as one only if the log still shows this grant, broken. Otherwise
the release only logs a warning, as one that gets no answer does.

Cost: A break that a takeover has followed by then is not reported, though nobody else held the lease during the work.
Since the two cannot be told apart, work that such a block left running is not let go.

Test: `test_a_release_that_comes_after_the_deadline_raises_only_for_a_break` in `tests/leases/test_outages.py`.

Still open: A break is not reported if a takeover has followed it before the release gets through. Nothing more was
tried. The release could look for the break in the history. The test of this is in
`tests/known_issues/test_open_partial_answers.py`.
