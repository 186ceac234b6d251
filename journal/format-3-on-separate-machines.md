# Format 3 on separate machines

## The questions

Two thousand checkouts [fill one host's 32 cores](format-3-on-one-host.md) at every peak, so its tails and bursts measure the host. Ten thousand do not fit in its memory,
and it cannot lose power in part. Only separate machines can answer these:

1. With CPU to spare, what binds the reference fleet's bursts and its sustained rate, with one bucket and with a mirror? Twenty hosts of 8 cores give five times the one host's.
2. Do the reference fleet and 10,000 checkouts meet their targets for visibility and the bill, in turn with 0.2.3? The mirror has run only as a scale model.
3. Does the large fleet meet its targets when its writers are a real crowd, and hundreds of laptops share each link?
4. What do the slowest requests see when, at the peak, the combiner's machine loses power, a third of the runners are cut off, or the mirror's zone goes?

## A first look

These are single runs of 7fe64b5 and builds just after it, on twenty virtual machines of 8 AMD EPYC cores, whose traffic goes through tunnels that use those cores.
The mirror's latency is assumed throughout.

**The test store bound first.** With a mirror, `sustained` made no more than without, and the store ran 37 ms late at p99. A request cost it 270 µs, with a flat profile, and its tunnel took
another 1.3 cores. Ten thousand checkouts send a mirror 21,000 requests a second.

| Option | Verdict |
|---|---|
| A scale model again, with 4,000 checkouts at the pace of 10,000 | It would not answer the question. |
| A quicker store | No step took over 14%, and twice the speed would not carry a peak. |
| **Fronts on four more machines,** which do all but the effect | The store ran 3 ms late, and the mirror's rate went from 3,362 to 3,725 a second. With one bucket nothing changed: 3,270 and 3,253. |

Fronts have a price. A GET of the mirror, drawn at 4 ms, took 9 to 11 at the median through two tunnels, so the mirror's figures are a little high.
*A mistake:* each front imitated a whole link, so a burst among 10,000 beat its floor. A store with fronts now refuses imitated links, and that run is not reported.

**Then a crowd is bound by the combiner's one core.** It used 0.7 to 0.8 of it, or 190 µs a commit. Between one swap's reply and the next request it spent 30 to 45 ms, and a `head` of 550 kB
took 77 ms to swap. So it made 8 or 9 rounds a second, where the model has 15.

**Ten thousand checkouts with a mirror are bound by the hosts.** In a peak each advances ten times a second for about 2 ms, which is more than 160 cores have. Visible p99 was 1.10 s.
So that question needs sixty hosts. With one bucket, twenty were enough, and it was 2.19 s.
