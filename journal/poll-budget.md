# The poll budget

Polls are most of the bill, and the wait for the next one is most of the time until a commit shows. Once
[machines share polls](sharing-a-machine.md), the question is how to divide about 1,850 a second.

## Where the pace is kept

| Option | Verdict |
|---|---|
| `poll_s` in `head` | Checkouts of 0.1.0 would all poll at a machine's pace, and their census would put it back. |
| A new field of `head` | Every swap by 0.1.0 would drop it. |
| Each machine lists the census | A listing a minute from 670 machines is $145 a month (arithmetic). |
| **A system record** | Chosen. It takes commit numbers, so it is written only when the count changes the pace. |

The markers are those of 0.1.0, with the number of checkouts on the machine in what was the random part. Both releases
therefore count each other, and an old checkout counts as a machine. The sample is one in eight, where it was one in
sixteen, since its error now goes straight into the bill. A count that is three standard errors off replaces the record,
and a smaller difference moves it halfway.

## The default

A fixed 1,850 would let 300 awake checkouts on 160 machines poll every 0.3 s, for $550 a month where they paid $310. So
the default is 0.925 for each awake checkout, with a floor of 100. A fleet of 200 is then also a scale model of 2,000.

## Dividing it

These are 40 checkouts at the reference fleet's distances in virtual time, with the real write path, over 77,000 pairs of a
commit and a checkout. The rows that give the cloud its own pace assume 70 such machines and 600 laptops.

| Policy | Visible p50 | p99 | A laptop's requests a second |
|---|---|---|---|
| Every 0.36 s | 0.357 s | 0.853 s | 2.83 |
| Every 0.34 s | 0.350 s | 0.835 s | 3.00 |
| **0.36 s, halved while the log is hot** | 0.329 s | 0.824 s | 2.89 |
| 0.36 s, a third of it while hot | 0.322 s | 0.838 s | 2.94 |
| Cloud 0.2 s, laptops 0.40 s | 0.299 s | 0.825 s | 2.57 |
| Cloud 0.125 s, laptops 0.45 s | 0.272 s | 0.866 s | 2.31 |
| Cloud 0.2 s, laptops 0.42 s, halved while hot | 0.294 s | 0.837 s | 2.51 |

Nearly half of the commits fall in a peak of 2 s, so we expected hot polling to gain much more than 0.03 s. It takes a
poll to notice the peak, and the tail is mostly far writers and far readers. It stays because it costs 2% more requests.
Favouring shared machines gains as much, but the gains do not add, and it would wake their twenty processes more often.
Hedging was not built: the profile's slowest reads are shorter than a poll, and a failed one is retried at once.

## At full size

One host of 32 cores ran 2,000 checkouts at 1a63841, once each. Its cores were nearly full in the peaks, which lengthens
every wait: the same workload on 200 checkouts had a p99 of 0.83 s.

| `everyday` | Visible p50 / p99 | Requests | Transfer | A laptop's download |
|---|---|---|---|---|
| All awake, 180 s | 0.45 / 1.16 s | $2,480 | $537 | 3.8 kB/s |
| 300 awake, 120 s | 0.41 / 0.98 s | $732 | $303 | 2.2 kB/s |

We had hoped for $600 with 300 awake. Transfer, listings and writes alone come to $490, and most of that transfer is 510
idle laptops keeping up with the log.

## A lone follower's requests

`bench idle-follower --only-awake` gave 2.2 requests a second at 0.2.3, and 3.5 later. The benchmark had changed, in bc1a6604: its writer used to share the
follower's machine, and its news spared a third of the polls. With the writer on its own machine, three runs of 15 s in turn gave 3.27, 3.26
and 3.34 for 0.2.3, and 3.48, 3.48 and 3.28 for 0.3.0. That is about one poll every 0.3 s, and a difference of two requests a run.
