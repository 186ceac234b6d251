# large-01: a large writer that was once paused, and is then killed, stops every writer for 20 s

State: fixed

**Found by** a tester, a model, on real processes. The simulation's seed 700041 shows it with no kill, where a job's write
times out.

**Showed.** A process was paused for 10 s in a commit of 3,000 keys, and killed at the swap of its next. Four other writers each
waited 20 s for a small put, against 0.9 s without the pause. Nothing was lost or wrong.

**Cause.** A guest asks for a turn that is sized by its last large round and its latency (`timing.turn_s`), and both count time
for which it was paused. The others wait out the whole turn, since a guest gives no sign of life.

**Failed attempts.** Each of two changes passed the test, but starved a guest that really is slow. These are simulated times
for a commit of 3,000 keys beside three busy writers:

| Turn | Its swap takes 4 s | Its swap takes 6 s |
|---|---|---|
| As it is | Saved in 8.6 s | Saved in 8.7 s |
| By the quicker of its last two large rounds | Saved in 13.0 s | `Unavailable` |
| At most 3.5 s | `Unavailable` | `Unavailable` |

**Fix.** Such a commit now [needs no turn](../large-commits.md). For what still does, the turn is sized as before, but its guest
[renews it](../large-commits.md#long-turns) each second, and the others stop waiting about 4 s after the last renewal.

**Test.** `tests/writer/test_turns.py`.
