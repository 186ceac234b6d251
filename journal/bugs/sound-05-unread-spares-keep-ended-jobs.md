# sound-05: on MinIO, a runner that can neither commit nor read `lineages/` keeps its ended jobs

State: open

Found by: the tester `sound`, a model.

Showed: All 16 stayed `running` for 260 s, though others committed every 2 s. They ended `done` once the runner was
healed. Where it could read, all were given up after 124 s.

Cause: From reading: a failed trial commit counts only if the local copy has moved meanwhile (buoy-08). On MinIO the copy
waits for spares that it cannot read.

Left to try: Comparing the rounds of the heads that were read, shown or not. Such a round need not be saved, so this must
not start jobs again in an outage of everyone's spares.

Test: In `tests/known_issues/test_open_sound_jobs.py`.
