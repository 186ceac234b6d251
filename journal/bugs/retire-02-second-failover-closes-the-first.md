# retire-02: a mistaken second failover retires the real store

State: fixed

Found by: a model, which tested what had only been reasoned, before its release.

Showed: Two failovers left one place, and the first one's store came to be there: it moved back, or had been failed over in place. `retire` in the second closed it.
It also followed the first one's forwarding address, if the old place had been recovered between the two.

Cause: `retire` took any store of that id for the one that it had left, and told a move's address from a failover's by its round alone.

Fix: A lineage says whether a failover began it. `retire` closes no store that has such a lineage which its own lacks.

Test: `tests/copies/test_retirement.py`.
