# fir-05: a takeover under a standing clock passes for a release, if that clock then gains time

State: open

Found by: a tester, a model. It is what [review-03](review-03-takeover-under-a-standing-clock.md) left.

Showed: Of 275 simulated takeovers that came before a block's end, 19 let the old holder's later write through. In each, both its clocks had stood still, its clock ran 2% fast, and it was cut off for 100 or 400 s. With a true rate none did.

Cause: The block's end is dated by the bucket's date, less the time since on the holder's clock. A clock that gains puts it too early.

Why it is open: Allowing for 4% would make a loss of every unanswered release whose holder is then cut off for over about ten minutes, as a laptop may be. A clock that is 0.01% fast needs over five hours to gain the 2 s.

Test: `tests/known_issues/test_open_wrong_dates.py`.
