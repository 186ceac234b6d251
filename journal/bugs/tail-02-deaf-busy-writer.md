# tail-02: a far writer starves beside a busy one that cannot read the inbox

State: fixed

Found by: the search for a sharper test. The planted bug "a deaf combiner carries on" was caught by one seed in 20 at 0.2.3, and by
none once the random numbers had shifted. A near writer that is deaf from the start, and never rests, catches it in 9 of 60.

Showed: With no plant, 2 of those 60 seeds pass the bound, at 0.2.3 too. Commands 0.15 and 0.3 s away took 21 and 11 s, or 2.1 and
1.4 times the bound. Both were saved.

Cause: Traced in one seed. While the deaf writer gives way, one far writer takes the role, before it has heard the other's post, and then
ends. The deaf writer is nearest, so it is first to replace that combiner, and the far ones begin again. The same one lost five times in a row.

A second seed had another cause. A series of near processes each took the role, made one round and was killed. None had fetched a
large commit by then, and so none served it.

Fix: A claimant that has followed the log for under 10 s reads the inbox before it swaps, however far it is. Before, a far one skipped that,
and so always beat those who did read. A round that takes the role gives a turn to a large commit that it could not serve. And a process
that was lately deaf waits 1.5 s longer before it claims.

| The worst wait, as a share of its bound | |
|---|---|
| Before, in 100 seeds | 2.05, and two were over |
| Only a longer wait for the deaf, of 1 s, in 60 seeds | 0.97 |
| Only the first two changes, in 100 | 0.95 |
| Those, and a deaf process never names itself. Dropped. | 0.97 |
| All three, in 60 | None over |

Cost: A new far process that replaces a dead combiner waits up to two trips more for its own write.

Test: `test_every_write_is_saved_within_its_bound_beside_a_deaf_busy_writer`, in `tests/lab/planted/test_planted_unfairness.py`.
