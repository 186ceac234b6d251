# yare-02: a recovery in place that loses to a move strands the old place's checkouts

State: open

Found by: the tester `yare`, a model.

Showed: Only the new place was live, as it should be. But `sync` at the old one exited 7 and advised `recover`, which refused
without naming the new URL.

Cause: Not traced. It follows the race of race-02.

Tried: No fix.

Test: none. It was seen once, on real processes.
