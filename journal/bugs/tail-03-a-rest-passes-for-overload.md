# tail-03: a writer takes its own rest for an overloaded host

State: fixed

Found by: a tester, a model, which asked why a rewritten transcript had lost three looks.

Showed: After one throttled post, a writer on an idle host left 0.4 s between its looks for the verdict, in place of 0.03 s.

Cause: It measured how late its timer had run when it next came to post. A rest or a read in between counted as lateness.

Fix: It measures at the first step after each wait.

Cost: none known. The gain is small too. With ten simulated writers and a fifth of requests throttled, the p99 of "saved" went from 0.96 to
0.90 s, for 2% more requests. In a throttled burst of 140 writers it stayed at 5.4 s.

Test: `test_a_throttled_post`, whose transcript is back as it was.
