# mirror-05: a far follower of a busy log never returns to the mirror

State: fixed

Found by: a trace of each request in the scale model of the large fleet.

Showed: After one timeout, all five far laptops polled `head` for the rest of the run, every 2.2 s. Their failed trials of the mirror,
and their attempts to mend it, cost each 12 kB a second beside a log of 20. No read was wrong.

Cause: In a busy log, only a version that names one which the last poll found can restore trust. A version named six, which is 0.4 s of such a log.
A trial's polls are a round trip and a pace apart, and that was 0.5 s or more.

Fix: While several writers are at work, a version names 18. That adds 108 bytes to each reply then, and nothing in a quiet log.

Test: `test_a_far_follower_of_a_busy_log_returns_to_the_mirror`.
