# walnut-02: on a link that is slower than the log, a gap can stall a narrow checkout's reads for minutes

State: open

Found by: a tester, a model, with real processes and in virtual time.

Showed: With real processes, the link had about a quarter of the log's rate. After a rewind or a pause of 10 s, current reads waited for 40 to 90 s, and one `serve` beside another process answered none in 170 s.
In virtual time, at 15 kB a second, a lone process was steady again 50 to 70 s after a rewind or a pause, and not within 110 s of listing jobs. Two processes of one checkout answered at most three reads in 110 s.
Most reads outlast their timeout, since bytes keep coming. No answer was wrong.

Cause: Traced only in virtual time, whose link also carries the bodies of cancelled requests. Each process fills the gap for itself, and first tries the ordinary way. That queues its reads of the sections for longer than they keep
their entries, so one gap ends in the next.

Why it is open: One process would have to fill the gap for all, and leave room for the sections.

Test: `tests/known_issues/test_open_gaps.py`.
