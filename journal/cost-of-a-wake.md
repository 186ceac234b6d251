# What a follower's wake costs

## The problem

A poll cost 2 ms of CPU, and a watching checkout nearly as much for each batch of news. That was 0.8% of a laptop's core,
and would be 2.6% at a mirror's pace. With 2,000 checkouts on one host it filled the cores.

Unless a section says otherwise, figures are from four cores of a busy virtual machine, on Python 3.11. Old and new code ran at
the same time on one test store, for 20 s, once.

## The floor

| After 80 ms of sleep | µs |
|---|---|
| An asyncio timer that does nothing | 190 |
| A timer, and one exchange on an open asyncio stream | 500 |
| `stat`; opening a file and appending; writing 32 kB in place | 30; 60; 110 |

So polls every 80 ms need 0.6% of a core on this event loop, and polls every 0.3 s need 0.17%.

*Wrong guess:* that a 304's 67 system calls were its cost. It made 820 Python calls, and `perf` of the shortened path
still puts 74% in the interpreter and 17% in the kernel. No function stands out. We infer that a process wakes with cold caches, and
pays for each distinct function that it runs. So it pays to leave out whole steps, and trimming one gains little.

## What changed

| Step that is now left out | For whom |
|---|---|
| Reading the news and the rota, seven times a poll. The news is written every 2 s, and the rota every 10. | A machine's only listener. A newcomer wakes it. |
| Storing a 304's date, but for once a second. The process's own reads use the exact date. | Any follower |
| Waking watchers and the fetcher of announcements for a 304 | All |
| Planning the next poll after a 304, or after news when that poll is far off | All |
| Reading back and checking rounds that it has just appended | A reader |
| A timer of its own for upkeep's check, which now shares another wake | All |
| Every wake for users' records, after 3 s with no read or watch. The next read takes the news first. | One with a poller and a deputy beside it |

| Share of a core | Before | After |
|---|---|---|
| A laptop that gets a 304 every 80 ms | 2.58% | 1.52% |
| Its Python calls and system calls for each | 820, 67 | 380, 14 |
| A laptop that watches 2 commits a second | 0.78% | 0.55% |
| Four watchers on a machine: the poller, its deputy, each other | 0.82, 0.39, 0.24% | 0.72, 0.37, 0.20% |
| A checkout there that nobody watches | 0.20% | 0.035% |

They went in together, so **only the last row is one change's own gain**. The second row of changes then applied only to lone listeners, and
stored every 2 s. Four more came later, and were not timed: a lone follower plans 2 s of polls at once, tidying is not woken
by a 304, a repeated GET keeps its signature for 10 s, and idle connections share one timer.

The targets were 0.3% at the everyday load and 1% at a mirror's pace, and **neither has been shown**.

| Not built | Why |
|---|---|
| Mapping the news into memory | A cache file that is cut short would kill the process. |
| Showing rounds from memory, and storing them later | Another process of the checkout could then read an earlier commit. |
| A native module | There is no hot spot. |

## The command's own timer

Counting CPU by callback showed that `bucketlog follow` woke four times a second, more often than it polled, to see whether another command had read
the checkout. It now looks once a second, in a wake that the poller has anyway. So an idle one notices such a read up to 1.5 s later, and not 0.25.
The read itself asks the bucket, as before.

Both builds (278508de, with and without the change) followed 2 commits a second at the same time, three times for 30 s, or 45 s when idle. Beside them ran a floor: an asyncio
timer that sends a prepared GET at the same pace, and ignores the reply. The host had a load of 120, and they had three AMD EPYC cores.

| % of a core | Before | After | Floor | Target |
|---|---|---|---|---|
| Awake | 0.62, 0.62, 0.58 | 0.51, 1.02, 0.47 | 0.11 | 0.3 |
| With a mirror, whose latency is assumed | 1.12, 1.14, 1.08 | 1.00, 1.01, 1.56 | 0.27 | 1 |
| Idle, as after a minute with no read | 0.19, 0.17, 0.19 | 0.07, 0.07, 0.07 | | |

The two high figures are probably a chore that fell to that follower. Six more runs of the new build gave 0.47 to 0.51, and 0.92 to 1.02 with a mirror.
The figures follow the host: at a load of 30 the change took 0.80 to 0.65, over a floor of 0.18, and 1.44 to 1.32 with a mirror.

**So 0.3% is missed, and 1% is reached only at best.** What is left is two wakes a poll, as in the floor. The poll's task has about 55% of the CPU, the event loop a fifth, and the alarm and the socket's
read 15%. No function of ours has 3% by itself. Planning after news and the check for compaction are the only steps that could be left out, and make 6%.
Halving the rest would take a second path for polls, with each of their checks written again.

## At full size

Two thousand checkouts on 32 quiet cores, all near:

| | d2eef10 | 08ce9f5 |
|---|---|---|
| `sustained --seconds 15`, commits a second | 1,378, 1,371, 626 | 1,527, 1,435, 1,630 |
| `burst`, all saved | The same | 6.5 s |

Later, a028306 made 1,510, 1,768 and 1,596 against 1,095, 1,386 and 1,477. Both builds also have changes to the combiner.
A member spent about 4 ms for each advance, which includes its own writes and requests: about 0.3 and 0.9 for each.

The target was a factor of two, and the cores are still full. In a crowd few replies are 304s and every checkout
watches, so little of the above applies. A follower at 1,500 commits a second spends 21% of its CPU on finding keys in the
tail's rounds, 11% on appending them and 7% on reading the news. The rest is flat. What is left to try is to expand only a
round's keys, or to index them once for a machine.

*Tried and dropped:* a writer in a crowd leaves the news alone if a neighbour's poll will wake it for its verdict. A scale
model of 250 checkouts made 364 commits a second on 28.0 s of CPU, against 374 on 26.3.

## A burst's first second

A timeline of that model showed where a burst's p99 is made. For 0.8 to 2.8 s `head` named a crowd of at most one, while
175 writers looked every 30 ms, posted again and claimed the role. They starved the combiner that would have calmed them.

| Change, by itself, in the model | Without | With |
|---|---|---|
| A writer whose timers run late waits 4 times that to look, and 12 times to post again or claim: `burst`, all saved | 3.70, 3.34, 3.33 s | 2.80, 2.88, 2.99 s |
| In a crowd, the first look waits as long as the last were in vain: CPU in `sustained`, once | 28.0 s | 24.7 s |

The model divides the fleet's rates of posts and looks by eight. In it, d2eef10 took 4.57 s once. The first change can delay a
takeover from an overloaded host by 1.2 s.
