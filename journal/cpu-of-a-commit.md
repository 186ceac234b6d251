# The CPU of a small commit

64 tasks in one process made 593 commits a second, where c3467f6 made 623 and one PUT for all would allow 976. A task
cannot begin its next write before it has its answer, so the CPU of all 64 lies in series with the PUT. On a busy host a
round took 74 ms of PUT and 39 ms of CPU, of which the garbage collector had 9.5. The profile was otherwise flat.

CPU time on that host moved by 40% between two runs of the same code. So each change was counted in instructions, with
callgrind switched on around 40 rounds of 64 commits of three Zipf keys, on 100,000 records, with no latency, on Python 3.11.
Two counts of the same code differed by 0.3%. They leave out the kernel and cache misses.

## What each change gained

| Change | Thousands of instructions a commit |
|---|---|
| Before, at 2768753 | 1,190 |
| Gets keep index pages | 1,142 |
| A job's clock is looked for in the environment once, not five times a commit | 1,091 |
| A write leaves no cycle, makes no unused error, and watches for denials only until one is saved | 1,011 |
| A request's size is summed less often, and the line is timed only when there is one | 1,004 |
| Arguments that are None are not tested against abstract classes | 955 |
| Stages are hashed as numbers | 938 |
| A write is named in an interruption without a context manager | 915 |
| Gets keep small blocks, which saved 122 by itself; and the rest, as of bc1a374 | 805 |

**The cycle** mattered more than its count shows. A write's timers were closures that referred to one another, so no write
was freed until a collection. Without it, and with the small changes around it, the collector's time fell from 101 to
37 µs a commit.

On a quiet host, in turn with c3467f6, `tasks` then made 691 commits a second (640 to 717) against 666 (657 to 683). The
ranges overlap. A round still takes 24 ms of CPU, the benchmark's own included, and 800 a second would leave it 14 at most.
We see no way there by trimming. Splitting the tasks into two groups would overlap CPU with the PUT, but halve each round.

## Cold gets

A get in a table read and decoded a page (5 µs), read and expanded a block (10 µs), and decoded that if it held the key (7 µs).

| An absent key | Nothing kept | Pages | Pages and 512 blocks |
|---|---|---|---|
| Among 2.5 million records, where blocks are seldom met again, µs | 25.6 | 22.4 | 24.6 |
| In 100 blocks of 100,000 records, thousands of instructions | 142 | 113 | 34 |

**Keeping blocks costs a get that misses a tenth,** with 128 of them too. We took that, since it is 2 µs of a combiner's
commit, and any store's favourite keys gain. So a combiner whose keys are scattered over millions gains next to nothing. Its
floor is zstd's 7 µs a block. A Bloom filter in each part would spare new keys that, for a tenth more of every snapshot.

## Writers in a crowd

*Wrong guess:* that a post's cost lies in making it. Packing and sealing one is 2% of a member's CPU. A member costs
1.3 to 1.7 ms each time that it is woken, with cold caches, and most wakes are for rounds that the benchmark asks it to
follow: some 800 Python calls each, with no function over 3%. A follower's round is 1.18 million instructions, as before;
a `try` in place of one context manager has since taken 2% off.

A waiting writer gave the loop three turns after every round that it read. It now does so only if a write was answered.

| Tried and dropped | Result |
|---|---|
| A neighbour's poll stands in for a look for 40 ms, not 70, in a crowd of 200 | `transfers --by guard` made 646 to 650 a second against 576 to 645 on a busy host, for a third more GETs and a tenth more CPU. Its longest call rose from 1.0 to 1.6 s |
| No wake for a look that the last poll is sure to stand in for | No fewer wakes, and no less CPU |
| A running total of the price of the tail's rounds | Nothing, at 400 rounds |

Guarded transfers stayed at 648 a second. They wait for a post, a listing, a swap and a poll in series, and the combiner's
CPU between swaps is 7 ms of their 310.

Each commit still lists the folder of other processes' writes, for 4% of its CPU. One listing for a whole turn of the loop
would be unsafe: a task may block, see another process killed, and write, all within that turn.
