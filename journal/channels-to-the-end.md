# A narrow laptop's requests, gaps and mirror

With [narrow checkouts](narrow-checkouts.md), a laptop made 1.2 requests a second where the budget is 1.0, and nobody had tried a mirror or ten times the writes. We tagged each request with the calls that sent it, and each widening with its cause.

*Virtual* figures are from `python -m bucketlog_lab.virtual_fleet 0.01 SEED channel [mirror] [x10]`, with 30 laptops. Each is one run of seed 0 unless it says otherwise, and a peak's p99 varies by a second or two between like runs.
*Real* ones are single runs of `bench large-fleet --share 0.02 --large-records --records 500000 --lead-in-s 60 --seconds 75 --keep-s 50 --seed 7103`, on a host that was full. A mirror's latency is assumed.

## Requests

These are virtual, for each laptop and second, outside a peak. Other work on polling landed between the two.

| Cause | Before | After | What changed |
|---|---|---|---|
| Polls | 0.69 | 0.66 to 0.77 | It depends on how many of the sample keep several teams. |
| Tables, for keys elsewhere | 0.11 | 0.12 | |
| Recent keys, with the directory | 0.122, 1.7 kB | 0.080, 0.9 kB | Each header says where they lie and how much they have grown. The least is 0.072. |
| Short guesses | 0.02 to 0.03 | 0.008 | The guess is the section's rate times the time since the last poll, and 1.4 deviations. |
| Moved sections | 0.005 | 0.005 to 0.01 | |
| Answers | 0.020 | 0.016 | They are asked for less often where reads are scarce. |

Much of the overload was the model's. Its absent laptops counted as one poll each, though the sample's polled 1.15 sections. Counting them as the census would took refusals from 12% to none, with no change to the product.
That slows everyone's pace from 1.52 s to 1.66, which is a true cost of channels.

## What kept laptops wide

One wide laptop in ten takes a third of a far link's bytes, so these mattered more than any guess.

| Cause | Change |
|---|---|
| With a mirror, only a poll of `head` led to a choice of sections, and each turn at checking the mirror counted as a need for the log. | Neither does. 21 of 30 were narrow, and then 28. Far peaks went from 8.6 s to 5.5, and the office's from 5.4 to 0.7, along with a longer time limit for a read of sections. |
| A mirror's quick polls made two teams look dearer than the log. | The limit is three quarters, and a laptop that is behind ignores the quarter. All 30 are narrow. |
| A steady writer's loop never ended, and one process's wide write held up its neighbours. | The loop lets go every 2 s, and such a write tells nobody. |
| In a real peak the log stood still for 2.3 s, and five waiting writers of 60 laptops fetched it all. | In a large fleet they wait for 8 s. |
| `status`, a key that the hashes could not settle, and a sweep that only seemed overdue | The first two no longer linger, and a laptop that is behind leaves sweeps alone. |

## After a gap

The plan was to wait for the next layer whenever the log is long. But a lone laptop that wakes gets 5 MB in a second, and would then wait 30. So it tries the ordinary way for 3 s first.
In a test with a link half as fast as the log, catching up took over 60 s, and now takes under 30. It proves its last position by a stamp or one segment before it leaps.

## Ten times the writes

With a mirror the far link was full, at 37 kB a second each: 20 of sections, 6 of recent keys, and the rest headers and one wide laptop. Its p99 was 32 s, and 19 with the new guess.
Keeping that laptop narrow, and polling less often while replies queue, gave 3.4 s. The first measure of queueing took the client's distance, which is slow to see a new link. Real far laptops then polled once a second. It now takes the quickest of the last 40 polls, which gave 2.1 s. A laptop that moves to a slower network still lags for a minute.

## Where it stands

Cells give the office and the far site. The real office includes a dashboard, which is never narrow. The virtual fleet's peak is 15 times the traffic, and the real one's 20.

| One bucket | Aim | Real | Virtual, seeds 0 to 2 | Virtual, no channel |
|---|---|---|---|---|
| Visible p99, s | 2.0 | 2.3; 2.1 | 2.0 to 2.5; 1.8 to 2.2 | 1.9; 1.8 |
| In a peak | 4 | 7.2; 5.7 | 4.8 to 5.7; 3.9 to 5.1 | 4.6; 11.6 |
| kB a second | 4 | 9.0; 5.7 | 3.8 to 5.0 | 15, without headers |
| Requests a second | 1.0 | 0.97; 1.07 | 0.88 to 1.02, in two seeds | 0.91 |
| The bill | $14,500 | $15,300 | | |
| At ten times the writes, s | 3.5 | | 44; 51 | |

| With a mirror | Aim | Real | Virtual | Virtual, no channel |
|---|---|---|---|---|
| Visible p99, s | 0.8; 0.9 | 0.90; 1.06 | 0.66; 0.71 | 0.62; 0.74 |
| In a peak | 2.5 | 3.8; 3.3 | 0.7; 2.3 | 7.2; 12 |
| kB a second | 8 | 14.9; 10.6 | 9.4; 11.1 | 18; 23 |
| The bill | $13,500 | $16,600 | | |
| At ten times the writes, s | 1.0 | | 0.9; 2.1 | |

The misses have these causes.

- **Peaks.** A real peak's writes took 5.7 s at p99 just to be saved, and 2.6 with a mirror. On one bucket a peak also asks for 7,000 to 10,000 reads a second, since most laptops find their guess short and their section moved.
- **Bytes.** In a real run, keys elsewhere cost 2.4 kB a second, half for hashes and half for tables. With a mirror, four polls a second each carry 0.5 kB of HTTP headers, and about 1 kB beyond their entries.
- **Ten times the writes on one bucket** ask for 6,500 reads a second, and a quarter are refused. Laptops then meet gaps, and filling those fills the links: [narrow-02](bugs/narrow-02-ten-times-the-writes-on-one-bucket.md).

## What failed, or was left

- **Keeping eight polls' worth** in each section made `head` half as large again. Peaks were no better, in two seeds.
- **Keeping more while reads are refused** filled the 8 MiB, and at ten times the writes took throw-away runners from 3 s to 40.
- **A section of its own for a shared prefix** was not built. By arithmetic, the 64 copies are about 30% of the sections, and cost a swap 3 ms. A second request at each poll would slow the fleet's pace by half.
- **A mask of the prefixes that each round touches** would spare most reads elsewhere the recent keys. It was not built: the rest would then come too seldom for the hashes to reach, and each would cost a move to a newer snapshot.
