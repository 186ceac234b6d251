# loss-01: a cancelled write lands on top of the write that follows the cancel

State: fixed

Found by: the core tester, a model.

Showed: An async put was cancelled and the key was put again at once, beside other writers. The cancelled value landed
last, about 1 try in 40.

Cause: A write became a doubt only when its task next ran, and the next write looked for doubts before that.

Fix: Each write first gives the event loop six turns, in which a cancellation passes through a few levels of `wait_for`
or `TaskGroup`. A task that awaits something else before it passes a cancellation on has not cancelled its write yet.

Cost: Six turns of the loop for each write; not measured.

Test: `test_a_write_that_begins_straight_after_a_cancel_stays_behind_the_cancelled_one` and the seeded
`test_whenever_writes_are_abandoned_...` in `tests/writer/test_interruptions.py`. The first try at a test passed without
the fix, since the pause between two posts hid the race.
