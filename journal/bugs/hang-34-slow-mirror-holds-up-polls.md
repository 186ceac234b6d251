# hang-34: a slow mirror stopped a machine's reads and writes

State: fixed

Found by: a tester, a model.

Showed: With its downloads from the mirror at 10 kB a second, `sync` and `put` failed beside a healthy bucket.

Cause: A request's timeout does not end a reply that keeps arriving, and polls of `head` wait for the mirror's.

Fix: A poll of the mirror is given up after the time in which the mirror counts as silent. Trials of the mirror hold up
nothing, and have no such limit.

Cost: What had arrived of that reply is downloaded again from `head`.

Test: `test_a_slow_download_from_the_mirror_holds_up_no_read_or_write` in `tests/mirror/test_mirror_polls.py`.
