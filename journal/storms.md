# Storms of starts, leavers and wakers

## The problem

In [the whole fleet](where-the-time-goes.md#the-whole-large-fleet), the log made one round a second for up to 25 s when thousands of runners started or left together. And a cold start in the scale model had slowed from 1.6 s to 3.4.

Six thousand writers alone had not reproduced the first. It also takes the polls, which leave about 1,200 reads a second. `python -m bucketlog_lab.virtual_storms` has both. It is a scale model in virtual time,
in which only the combiner stands for itself. At 2%, 5,600 runners that began to work took 13 s, at 1.9 rounds a second, under four combiners.

**The floor** is a read of `head` and a post for each, and a poll that it makes anyway. That is 5,600 reads and 5,600 writes, or about 3 s. They sent 41,000 writes, and over 100,000 reads.

| Cause | The rule now |
|---|---|
| The combiner paused after each 503, for up to 4 s, before its anchor and spare. Three in a row made it think itself deaf, and resign. | It repeats a throttled read at once, for up to 1 s, and otherwise pauses for 50 ms at most. |
| Writers deposed a combiner that was only as refused as they were. | Their patience grows with their own pause. |
| A refused post and its ring came again after 0.3 s. | They come after about a pace. |
| A writer whose looks were refused posted again. | Only an answered look shows that a post was missed. |
| Looks were paced for 12,000 a second. | 2,000, where reads are scarce. |
| Every new runner read the seats, the bell and all of `head`. | Only the 200 lowest ranks ask for a seat while the beacon is fresh. An open runner reads neither of the others. |
| A post was named for its first write, and left unread if that was decided. Its new writes then waited for 2 s or more. | It is named for its first new write, in a fleet of any size. |
| Each of a join's probes read the traits again after a 503, with no pause. | They share one try, and the join's pause. |
| A throttled range of a segment, or six throttled stamps, led to the whole segment. | They are tried again. |

The first four are one rule, in `bucket/refusals.py`: **the few that everyone waits for insist, and the rest give way by the share of their own requests that were refused.**
It applies only at a pace of 1.25 s or slower. With a mirror the longest pause is a third as long.

## The figures

At 4%, on three seeds. "Polls" is the same day's change to followers' retries, without any of the above.

| | Before | Polls | All |
|---|---|---|---|
| **5,600 begin to work:** the last is in line after, s | 10.5 to 12.0 | 7.5 to 9.0 | 4.3 to 5.8 |
| Rounds a second; the longest gap, s | 1.8 to 3.3; 3.5 | 1.8 to 3.7; 2.4 | 5.6 to 7.4; 0.5 |
| Thousands of requests refused | 95 to 113 | 95 to 114 | 19 to 22 |
| Others' visible p99 at the worst site, s | 11.8 to 14.8 | 9.8 to 10.3 | 4.6 to 4.9 |
| **7,600 leave:** rounds a second; the longest gap, s | 1.8 to 5.0; 2.1 | 0.8 to 3.3; 2.2 | 5.1 to 6.2; 0.9 |
| Thousands refused | 47 to 151 | 72 to 170 | 21 to 66 |
| Others' visible p99 | 6.9 to 9.9 | 8.5 to 10.8 | 4.2 to 8.2 |
| **600 cold starts:** the median; the last, s | 2.3 to 2.9; 9.5 | 2.0 to 3.3; 8.2 | 2.6 to 3.8; 9.5 |
| Others' visible p99 | 4.3 to 6.2 | 4.0 to 6.7 | 2.6 to 3.4 |

Leavers used to give up after 5 s. They now have up to 15 where reads are scarce, and the last took 5.0 to 9.3.

Two changes were measured by themselves. Naming a post for a new write, with no second post while looks are refused, took the p99 from a call to its round in a storm of 600 from 2.3 to 3.8 s down to 0.8 to 2.2.
Asking for a seat by rank took the reads under `leases/` from 13,000 to under 1,000.

**Real processes,** once each, on a busy host: `large-fleet --share 0.02 --large-records --records 500000 --lead-in-s 20 --seconds 60 --keep-s 50 --seed 7103`, with no channel. The later runs also have that day's changes to polls. The mirror's latency is assumed.

| | Before | After | With a mirror |
|---|---|---|---|
| A cold start, p50 and p99 of 9, s | 3.2; 4.8 | 1.3; 5.4 | 1.1; 1.4 |
| 600 together, p50 and p99 of 12 | 5.0; 10.1 | 5.1; 8.0 | 1.7; 3.3 |
| Visible p99 before the peak, the storm included | 6.6 | 2.0 | 0.72 |
| Reads refused | 20% | 6.8% | 0.4% |

## Why a cold start had slowed

It was not the manifest, which is still one request. Any throttled read paused for about 2 s. A start makes about 15 reads in 10 steps, so with one in twenty refused, most starts met that.
The first pause is now 0.1 s, and each recent refusal makes it six times as long, up to two paces.

With no refusal a start posts after 0.4 to 0.7 s, and is saved about 0.45 s later. Its reads are `head` twice, the traits three times, the manifest, and one for each table and key.
The model's lone starts come three at a time and count fifty each, so they are small storms.

## Three thousand laptops wake

At 1.5%, on one seed, after missing four layers. What each downloads is [as before](waking.md).

| | Before | After | Before, with a mirror | After |
|---|---|---|---|---|
| The last is current after, s | 15.3 | 9.8 | 9.3 | 6.8 |
| Thousands of GETs; of requests refused | 136; 63 | 75; 25 | 96; 53 | 51; 18 |
| Others' visible p99, s | 7.6 | 2.3 | 3.7 | 0.9 |

**They still pass the read limit,** by about 60% on one bucket. A laptop cannot know that others are waking until it is refused, and pacing it beforehand would slow one that wakes alone.

## Killed runners

A dead slot shows only by missing its turn, which costs a job 2 s or more. One death costs one job that. But the line is oldest first, so where runners are usually killed, its front is mostly dead.

| Option | Verdict |
|---|---|
| The newest slot goes first | Runners that see different commits would no longer agree. |
| Living runners renew their places | A hundred commits a second in the large fleet, and a twelfth would still be dead. |
| **After three missed turns, several slots try for each job at once** | Chosen. Nothing is stored, and a fleet with no deaths is unchanged. There are enough that 1% of jobs should wait. |

From submit to start, in virtual time, with 55 living runners that take one job each, and a job a second:

| Killed | At the large fleet's pace: p50; p90, s | After | In a small fleet | After | Claims a job, after |
|---|---|---|---|---|---|
| None | 0.88; 1.58 | 0.91; 1.58 | 0.47; 0.62 | 0.47; 0.62 | 1.0, 1.0 |
| 20% | 1.10; 3.66 | 0.63; 1.34 | 0.53; 2.15 | 0.45; 0.58 | 1.4, 1.9 |
| 60% | 3.73; 4.94 | 0.65; 1.23 | 2.30; 3.07 | 0.50; 0.65 | 1.6, 3.1 |

A batch of over 50 jobs does not race. It finds all its dead slots in one wait.

## A takeover under refusals

With the watchers dead and half of the survivors' requests refused, a takeover came a median of 30 s after the TTL, on 16 seeds. Survivors that were last in line gave way for 20 s, and now do for 5. Watchers also insist, as the combiner does.
The median is now 12 s and the worst 17, from 65. With 30% refused the median went from 25 s to 10.

## What failed

- Watchers at first gave way like anyone else. They took their own pauses for outages, and that takeover came 67 s late.
- *Wrong guess:* that spacing out a starter's reads would lower the share refused in a storm of 600. It stayed near 25%, since most refusals come in the first two seconds, before anyone has been refused.
  Others' p99 seemed about 0.3 s better, which is within the noise. It is kept for longer overloads, where it was not measured apart.
- A busy writer's pause was divided among its waiting writes, in the belief that this was why they landed late. It was the post's name.
- Other gaps between followers' retries gained nothing.
- One of the traits' three reads could go, if the GET followed `head`. That would cost a lone join a trip.
