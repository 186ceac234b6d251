# sown-01: a stalled mover's segment stops a recovery that lacks nothing

State: fixed

Found by: plain seed 952 of the simulation, once changes of timing had reshuffled it.

Showed: "a2 cannot be made a working checkout". A mover was paused just after it closed the old place, and `recover --to` its
target took over. The mover woke 1 s after the recovery's swap, and uploaded the segment that seals the last rounds. The recovery
was killed. Readers then said that the store "took a write or another recovery", and stopped it. Neither had happened, and no write was lost.

Cause: A recovery counts only if a listing after its swap shows the segments that it had seen. Any other name was taken for a
write, even one whose rounds the recovery keeps.

Fix: A segment is news only if it may hold a round that the recovery lacks. `head` has just the number and the digest of those seen, so
the oldest of that number must give the digest. Each of the rest is read, and must end at the fork, or at a round that the trail proves to lead there.

| Option | Verdict |
|---|---|
| The mover looks at the target before it uploads | No. It can stall after the look, and every move would pause writes for one more trip. |
| Leave names up to the fork's round out of the digest | No. A rival's spare has such a name. |
| The simulated operator recovers again | No. The store would still stop for nothing. |

Cost: None unless the listing has more segments. Then the trail and those are read.

Left: The store is still stopped, and needs a second `recover`, if a late segment cannot be read or proven, or if its date does not
set it apart from those seen. Amazon dates objects to the second.

Test: `test_a_movers_late_segment_does_not_stop_a_recovery` and `test_a_late_segment_of_an_earlier_round_stops_a_recovery_only_if_it_is_a_rival`,
in `tests/copies/test_recovery_beside_a_move.py`. It was not shown on real processes.
