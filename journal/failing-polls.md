# How failed polls slow the next

## The problem

With a fifth of requests getting 503, commits showed after 8 s at p99, and six seconds of expired keys left a machine
without news for 13 s. The slowdown went by the last five polls or so, in which a fifth often looks like a half. And it took
several answers to undo, which came at the slow pace.

## The choice

One estimate was doing two jobs, so now there are two.

| | Evidence | Effect |
|---|---|---|
| Overload | The share that fail, over about 25 polls, and [later 50](waiting-by-default.md#what-the-fault-tests-showed). Only the first three of a run count. | The gap grows as (1.05 − share)⁻³: by 1.6 at a fifth, and by 6 at a half. |
| An outage | Three failures in a row | It adds (age / 13 s)³ seconds, up to 7. The first answer ends it. |

A machine cannot tell scattered 503s from a mild overload. It could slow down and see whether they stop, but at three polls
a second that takes too long, so we did not build it.

## Measured

| | Before | After |
|---|---|---|
| *In virtual time, by `tests/replica/test_failing_polls.py`* | | |
| A fifth of polls throttled: from saved to visible, p99 | 14 s | Under 1.25 s |
| From the end of a fault of 6 s to the news | 4.5 s | Under 1 s |
| A fleet at twice the limit: refusals for each request served | 0.20 | 0.29 |
| At six times the limit | 0.48 | 0.67 |
| *Real processes on a busy host, once each* | | |
| `everyday` on 16 machines, a fifth of all requests throttled: visible p99 | 8 s, in an earlier run | 1.49 s |
| `recovery`: the last news after 503s; after expired keys | 13 s after expired keys, in an earlier run | 0.75; 0.65 s |
| The last held-up write's verdict | | 1.7; 1.9 s |

So an overloaded fleet is refused somewhat more than before. As before, this reflex settles *at* the limit, and the
[census](ten-thousand.md) takes the fleet under it. After an outage of over 25 s, a machine may still take 10 s to return.

A held-up write is late because a writer pauses for up to 2 s after failures. That pause was left as it is.
