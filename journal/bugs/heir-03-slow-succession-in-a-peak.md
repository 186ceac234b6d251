# heir-03: a combiner's death in a large fleet's peak costs several seconds

State: open

Found by: a tester, a model, in [real scale models](../a-large-fleets-peak.md#a-second-look) on an overloaded host.

Showed: The peak's writes were saved after 3.2 to 3.7 s at the median in three runs. In a fourth they took 8.7 s, and up to 13. No answer was wrong.

Cause: No deputy stood ready in the three runs whose rounds we read. One is named only in a crowd of 40, which a peak reaches late, so it was missing or had been named in the last round. The next round came after about 2 s.
In the worst run the role then changed hands twice more, and three rounds were made in 4 s. Each successor had hundreds of posts to read, with about 40% of its reads refused, and was deposed first. Their requests took up to 1.2 s, on a host with a load of 100.

A laptop that follows the whole log may also claim the role, for which it reads all of `head`. That was 2.3 MB, and it showed nothing for the 3 s that this took. One that catches up by segments gives way to refusals, and was blind for 9 s.

Why it is open: Each remedy changes timing, and needs a quiet host to judge it.

Test: none, since it needs a peak on real processes.
