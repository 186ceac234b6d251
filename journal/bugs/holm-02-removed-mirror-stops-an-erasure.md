# holm-02: a removed mirror makes later erasures exit 1

State: open

Found by: a tester, a model.

Showed: The store moved to another server within 16 minutes of `mirror remove`. Erasures there asked for
`mirror remove --force`. So they do if access to the mirror is withdrawn in that time, but then the doubt is real.

Cause: Since the fix of tide-04 it stays among the former mirrors, which are looked for on the present server.

Fix: None was tried. If a move forgot the mirrors that it has emptied, a late post could outlive an erasure that reports
success, as in tide-04. Nothing on the new server can make the second pass, so the move would have to wait for it.

Test: `tests/known_issues/test_open_bugs_of_copies.py`.
