# heir-02: a deputy insists for as long as every read is refused

State: fixed

Found by: a tester, a model, which compared the rates of real processes with those at d1506d89.

Showed: While the bucket refused every read, a crowd's deputy sent 55 requests a second without end, where it had sent 11. Those figures are virtual. Real processes showed a like rise.

Cause: A deputy had just been made to repeat a refused read at once, as a combiner does. A combiner that cannot read gives up its role in the end, but a deputy stays one until it hears otherwise.

Fix: It insists only within 3 s of an answer about `head`. It then sends 11 a second, as it does in an outage. In the first 10 s it sends 27 on average, where it had sent 13 before it insisted at all.
Other writers send 0.47 a second after a minute of refusals, where they had sent 0.43. That was left as it is.

Test: `test_a_deputy_sends_no_more_while_every_read_is_refused_than_in_an_outage`, in `tests/replica/test_scarce_reads.py`.
