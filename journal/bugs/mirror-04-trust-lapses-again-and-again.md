# mirror-04: after an outage, a large fleet keeps leaving a healthy mirror

State: fixed

Found by: the fault test below, and a tester, a model, which sorted its reads of `head` by their cause.

Showed: In a scale model of 10,000 checkouts, the mirror refused writes for a while. After it healed, the whole fleet went back to
`head` for about 3 s in every 8. No read was wrong. During the outage, up to 22 of 40 machines also tried to commit the same recount.

Cause: Three things.

- A machine's turn to check advances only while the mirror serves it. When trust ended, those that had just checked went on and the
  rest stood still. That left a gap in the fleet's turns. Nobody vouched in it, so trust ended again and kept the gap open.
- A vouch was due after 1.4 s at any pace. Slow polls use up more of the remaining 1.1 s, so a gap that came by chance was enough.
- The odds of a recount doubled by the clock, even while the copy was too stale to show that another machine had counted.

Fix: A machine draws a new turn when it returns to the mirror. A vouch is due sooner where polls are slow, down to 1 s, and is unchanged at the
quickest pace. A count's age is taken at the moment when the copy was last known to be current.

| Simulated, with each fix added to those above it | Seeds | Failed | With any poll back at `head` 12 s after the healing |
|---|---|---|---|
| Before | 24 | 6 | 14 |
| A new turn on return | 24 | 1, by recounts | 5 |
| The count's age | 48 | 1, by a gap | 6 |
| An earlier vouch | 48 | 0 | 0 |

A wrong guess: that the test's quick census was the whole cause. Turning its recounts off made its one seed pass, and hid the rest. They are on again.

Cost: in a quiet log at a slow pace, up to 1.4 times as many vouches. Each replaces a check with a whole read of `head` and a PUT to the mirror.

Test: `test_a_fleet_returns_to_head_at_its_usual_pace_and_then_to_the_mirror`, with a seed that failed before each fix.
