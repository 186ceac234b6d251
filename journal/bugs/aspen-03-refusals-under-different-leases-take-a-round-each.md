# aspen-03: refused writes under different leases took a round each

State: fixed

Found by: the tester `aspen`, a model, on real processes. No release has it.

Showed: Forty tasks of one far database each took a lease of their own twice, and tried `put(if_absent=True)` three times under it. Beside two
busy writers that took 8 s in 0.4.0, and was stopped after 40 s with the line.

Cause: A write that follows one with other fences needs that one's commit, since a write whose lease is lost may go again under the
next. So it also waited after a conflict, which is final, until its writer had read the verdict and posted it with another link.

Fix: Every write that is not planned again says so, with an empty `stands_at`. The judge then lets the next pass its conflict in the same round.

Test: `test_refused_writes_under_different_leases_share_rounds`, in `tests/writer/test_line.py`.
