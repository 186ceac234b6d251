# ci-07: the checker blames a frozen runner's loss, and a slot after a run's end

State: fixed

Found by: a run of CI, and a search of seeds.

Showed: On demand, seed 11 broke "job spent", though the runner's machine had been frozen for the whole TTL. Seed 644
broke "slot run twice", though each of its six jobs had a slot of its own.

Cause: A frozen runner was excused only if its last renewal came within a second of its thaw. Slots were counted up to
the end of the schedule's watch, but starts up to the end of the run.

Fix: A runner that was frozen when its grant closed is excused. Each later start is held to the slots that had come by
its own time.

Test: `test_a_surprising_but_legal_history_passes` in `tests/lab/checker/test_history_checker.py`, for the first. The
second has only its seed, which later changes reshuffle.
