# gap-03: after an outage or a peak, laptops can keep their shared link full for minutes

State: open

Found by: a tester, a model, in virtual time only.

Showed: The fleet was that of `virtual_fleet` at 1%, with the teams' channel and no runners: 20 laptops in the office and 10 far. Each wrote about every 10 s. Larger values made the log faster.
A laptop's share of its link is 62 kB a second in the office, and 37 far. The table gives how long it took until the visible p99 was back within 3.5 s, in steps of 25 s. Each row is one run.

| The log, in kB a second | What happened | Office | Far |
|---|---|---|---|
| 15, as every day | The laptops were cut off for 45 s | 25 s | 25 s |
| 15 | A peak of 250 for 20 s, with `timeout=3` | 25 s | 100 s |
| 88 | A peak of 245 for 20 s | 75 s | Over 300 s |
| 88 | Cut off for 45 s, and the laptops never write | 50 s | Over 300 s |
| 88 | Cut off for 45 s | Over 300 s | Over 300 s |
| 88 | The same, with another seed | 175 s | Over 300 s |
| 88 | The same, with a mirror | Over 300 s | Over 300 s |

At 88, the office was at 2.2 s beforehand, or 0.8 s with the mirror. The far link was nearly full already, and at 5 to 23 s.
Writes were saved all along, except in the outage and for up to 50 s after it, when they waited. None ended unknown in a peak. The model does not check the values that are read.

Cause: Not traced. Where the log is faster than a laptop's share, one that follows all of it, or fills a gap, slows its neighbours, which then have gaps too, as in [walnut-02](walnut-02-gap-on-a-link-slower-than-the-log.md).
Writes make it last. Four writes ended unknown in the office's outage, and settling one needs the whole log. But 13 of its 20 laptops stopped being narrow, against 6 with no writes.

Why it is open: It needs the same change as walnut-02, and a way to settle a write from answers alone.

Test: none, since the model takes minutes to run.
