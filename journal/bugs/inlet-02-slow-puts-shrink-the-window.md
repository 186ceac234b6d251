# inlet-02: slow answers to PUTs hold up a burst on a wide link

State: partly fixed

Found by: the tester `inlet`, a model.

Showed: With 3 s added to one writer's PUTs, 400 puts of 20 kB took 65 s, where they had taken 5 s. With 2.5 s added to
everyone's, 32 to 79% of a burst ended as `Unavailable` or `OutcomeUnknown`, where all had been saved. No saved write
was lost.

Cause: A regression from the fix of [hang-37](hang-37-concurrent-puts-on-a-slow-uplink.md). By reading,
`Posting.note_upload` takes all of a PUT's time beyond the quickest answer for transfer, so a fixed delay keeps the
window small.

Fix: While bulky posts are slow, a small PUT goes just ahead of each one that has the link to itself. Its time is taken
off the posts' before the window is sized, and added to their timeout. They had also timed out over and over, since quick
polls kept that timeout short. On real processes, with 3 s added to one writer's PUTs, the burst took 11 s in place of 67.

Tried: A small PUT ahead of every bulky post. On a narrow link it queued behind earlier posts, so the window grew and
hang-37 came back.

Cost: Up to one more PUT for each slow bulky post.

Test: In `tests/writer/test_windows.py`.

Still open: With 2.5 s added to everyone's PUTs, real processes saved all 400 in 67 s and 96 s, where 0.3.0 took 22 s. In
the simulation most time out. With no window at all it took 63 s, so there is another cause, which was not traced. The
test of this is in `tests/known_issues/test_open_windows.py`.
