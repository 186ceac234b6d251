# mirror-20: a crowd exceeds the store's write limit if the mirror throttles only posts

State: fixed

Found by: a tester, a model, in the simulation.

Showed: In a 1:10 model of 1,400 writers, the mirror throttled PUTs to its inbox and still took copies of `head`. In two runs on different builds,
the store's bucket was sent up to 518 and 464 PUTs in a second, against a limit of 350. The count was right, and no write took 2 s.
With all the mirror's PUTs throttled, that model stayed within the limit, but one of 1:20 sent 389 against 175.

Cause: There were two.

- Writers whose posts failed were silent for longer than the combiner remembers them. It took the log for calm, so they all rang and posted again.
- A post that fell back to the store was timed by the mirror's pace. That matters only in a crowd of well over 1,400.

Fix: With a mirror, a crowd is called calm only after 1 s. A writer falls back no more often than the store's pace allows, and first at a random
point of that gap. Until then it tries the mirror again.

Test: `tests/mirror/test_throttled_inbox.py`.

## What was tried

These are the most posts that reached the store in one simulated second.

| | 1:35 of 1,400 writers; limit 100 | 1:28 of 5,600; limit 125 | Its longest write |
|---|---|---|---|
| Before | 125 | 322 | 5.1 s |
| A writer that falls back twice [avoids the mirror](../avoiding-the-mirror.patch) for 10 to 20 s | 126 | 294 | 4.4 s |
| Falling back at the store's pace | | 159 | 2.7 s |
| Calling a crowd calm later, in three seeds | 77, 64, 87 | | |
| A store with no mirror | 80 | 246 | 9.1 s |

Swaps and spares are not scaled down, so the models overstate the load. At full size, 1,400 simulated writers stayed within the limit of 3,500
even before the fix: 2,062 with posts throttled, and 2,489 with all the mirror's PUTs throttled. The model of 5,600 still exceeds its
limit, though by less than with no mirror. So large a crowd was not run at full size.

## The first wait was too short

The wait was 0.5 s at first, and the test passed by the luck of its seed. The guess was that fallback posts needed a slower pace.
But in most peak seconds the combiner had again called the log calm. These are from the 1:35 model, whose limit is 100.

| Wait before calm | Pace of fallback posts | Seeds | Peak | Longest write |
|---|---|---|---|---|
| 0.5 s | the store's | 6 | 71 to 118 | 1.4 s |
| 0.5 s | half | 6 | 70 to 105 | 1.9 s |
| **1 s, chosen** | the store's | 20 | 61 to 74 | 1.7 s |
| 1 s | half | 6 | 58 to 63 | 1.8 s |
| 2 s | the store's | 6 | 63 to 74 | 1.7 s |
| 2 s | two thirds | 6 | 61 to 70 | 1.8 s |

Half the pace slowed the longest write in five seeds of six. The cost of the choice is that a combiner lists the inbox for 0.5 s longer after a crowd has gone.
