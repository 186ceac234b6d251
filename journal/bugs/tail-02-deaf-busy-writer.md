# tail-02: a far writer starves beside a busy one that cannot read the inbox

State: open

Found by: the search for a sharper test. The planted bug "a deaf combiner carries on" was caught by one seed in 20 at 0.2.3, and by
none once the random numbers had shifted. A near writer that is deaf from the start, and never rests, catches it in 9 of 60.

Showed: With no plant, 2 of those 60 seeds pass the bound, at 0.2.3 too. Commands 0.15 and 0.3 s away took 21 and 11 s, or 2.1 and
1.4 times the bound. Both were saved.

Cause: Not traced. The deaf writer gives way for 2 s in every 3, which may be too short for a far command to claim the role.

Test: `test_every_write_is_saved_within_its_bound_beside_a_deaf_busy_writer`, in `tests/known_issues/test_open_delays.py`.
