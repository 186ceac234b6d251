# tail-02: a far writer starves beside a busy one that cannot read the inbox

State: open

Found by: the search for a sharper test. The planted bug "a deaf combiner carries on" was caught by one seed in 20 at 0.2.3, and by
none once the random numbers had shifted. A near writer that is deaf from the start, and never rests, catches it in 9 of 60.

Showed: With no plant, 2 of those 60 seeds pass the bound, at 0.2.3 too. Commands 0.15 and 0.3 s away took 21 and 11 s, or 2.1 and
1.4 times the bound. Both were saved.

Cause: Traced in one seed. While the deaf writer gives way, one far writer takes the role, before it has heard the other's post, and then
ends. The deaf writer is nearest, so it is first to replace that combiner, and the far ones begin again. The same one lost five times in a row.

Tried: A process that has lately given way waits 1 s more before it claims the role. All 60 seeds then keep the bound, but the worst only
just: 0.97 of it, against 2.4. It is not in the product. A far claimant that serves those who wait would remove the cause.

Test: `test_every_write_is_saved_within_its_bound_beside_a_deaf_busy_writer`, in `tests/known_issues/test_open_delays.py`.
