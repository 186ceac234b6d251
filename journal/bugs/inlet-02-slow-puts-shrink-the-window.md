# inlet-02: slow answers to PUTs hold up a burst on a wide link

State: open

Found by: the tester `inlet`, a model.

Showed: With 3 s added to one writer's PUTs, 400 puts of 20 kB took 65 s, where they had taken 5 s. With 2.5 s added to
everyone's, 32 to 79% of a burst ended as `Unavailable` or `OutcomeUnknown`, where all had been saved. No saved write
was lost.

Cause: A regression from the fix of [hang-37](hang-37-concurrent-puts-on-a-slow-uplink.md). By reading,
`Posting.note_upload` takes all of a PUT's time beyond the quickest answer for transfer, so a fixed delay keeps the
window small. The refusals were not traced.

Fix: None was tried. The window could shrink only after a post that filled it and took over 3 s, less the time of a
small PUT.

Test: In `tests/known_issues/test_open_windows.py`.
