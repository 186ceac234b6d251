# expiry-20: with the shortest keeps, upkeep is late by more than a tenth

State: open

Found by: its author, a model.

Showed: In the simulation, 20 records with a `keep` of 10 s went 1.1 to 1.6 s late. With 20 s they were up to 2.0 s late, and with 30 s
up to 2.5 s. Real processes were up to 2.6 s late at 10 s. None went early.

Cause: The bucket's dates are whole seconds, and expiry allows for their rounding either way. [The design](../expiry.md) says why.

Why it is open: A write may have been stored at any moment of its `Last-Modified` second, and [must not go early](expiry-03-a-brief-delay-passes-unseen.md).
If nobody saw it land, that alone is a tenth of 10 s. A sweeper that was awake could date rounds by its own polls, but that would be
a third source of ages in code that deletes for good, to gain 2 s. It was not tried, and the manual allows for the 3 s.

Test: `test_upkeep_is_late_by_under_a_tenth_of_the_shortest_keep`.
