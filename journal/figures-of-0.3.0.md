# Figures of 0.3.0 on separate machines

The full account of these runs was on a branch that was lost before it was merged. This is the summary that was kept. None was
run again, and the mirror's latency is assumed.

| | 0.2.3 | 0.3.0, one bucket | 0.3.0, with a mirror |
|---|---|---|---|
| 2,000 checkouts: visible p99, s | 0.591-0.610 | 0.565-0.595 | 0.412, 0.450 |
| Their month's bill, $ | 2,740-2,769 | 2,751-2,925 | 1,640 |
| 10,000 checkouts, one valid run each | 2.16 s, $4,282 | 2.20 s, $4,125 | 0.496 s, $6,311 |
| A burst, s | 2.98-3.11 | 2.85-2.95 | 2.31-2.56 |
| Sustained commits a second | 3,139-3,152 | 3,546-3,716 | 3,616-4,162 |

The scale model had given the mirror's bills as $1,340 and $4,500. Both were too low, so the manual no longer has them.
These runs did not wait for spares, which is now the default.
