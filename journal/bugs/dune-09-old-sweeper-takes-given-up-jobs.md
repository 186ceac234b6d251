# dune-09: beside runners of 0.3.0, a long outage of commits runs finished jobs again

State: open

Found by: the tester `dune`, a model.

Showed: Every PUT of `head` failed for 150 to 220 s, while renewals worked. In 4 of 9 runs, a runner of 0.3.0 then took
over a newer one's finished jobs.

Cause: Since the fix of buoy-08, a runner gives such jobs up, and counts on the sweeper to test that commits work. That
of 0.3.0 does not.

Fix: None was tried. Giving up only once others are seen to commit would leave a quiet store's job running for ever.

Test: none, since it needs a runner of that release.
