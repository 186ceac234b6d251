# core-02: on a full link, a write hangs if it has 16 KiB, follows an interrupted write, or is a command

State: partly fixed

Found by: the core tester, a model.

Showed: While the log grew faster than a far link could carry, such a write had not ended after 40 s. Small ones took
0.8 s.

Cause: Each waited for the copy to catch up, and arriving data kept extending its timeout.

Fix: A write of 16 KiB no longer waits to choose between going inline and being attached. A write that its own process
interrupted is cancelled from where it last saw the log, and learns its verdict from an answer. One of 64 KiB or more, or of over
2,000 keys, waits 1.5 s for its copy, and then only checks the lineage in `head`'s header: the combiner
[brings its judgement up to date](../large-commits.md).

A new process caught up once, and then posted at the position that this long download had given it. The post's window had passed,
which only more of the log could show. It now reads the header first. A doubt that another process left is dropped without a search
if that first download shows its window to have passed. A first write of 64 KiB or more still took three to five downloads:
with no small request to go by, its process took the download's time for its distance. It now reads the bell meanwhile, as a small write does.

| Simulated time of a new process's put, where each download takes 20 s | Downloads to catch up | Before | After |
|---|---|---|---|
| Its checkout was just closed | 1 | 41 s | 22 s |
| It was closed a minute ago | 2 | 122 s | 42 s |
| It was killed in a write just now, so the rest of that write's window is needed too | 2 | 62 s | 41 s |
| It was killed in a write a minute ago | 2 | 101 s | 42 s |

The one catch-up stays, since a checkout that comes back with an old disk has to catch up before it writes. Its preconditions could
otherwise name versions from a history that the bucket has lost. A new process whose copy is behind is such a checkout: closing a checkout, and putting
back an image that was taken as it closed, leave the same bytes. So no rule can let the first write at once and hold back the second.
Trusting another process's recent confirmation fails for that reason, and a series of commands would then never notice a rollback.

That was once taken for a proof that no fix can exist, but it shows only that the two must be treated alike. Safety needs evidence that the copy is a
prefix of the log, and not the rounds themselves: an open process already posts ahead of its copy. Since [lag-01](lag-01-write-ahead-of-a-lost-history.md), its post names the copy's round and chain, which
a combiner checks against its last 512 rounds. So it too waits if it is further behind. A new process could post in the same way. That was not built.

The wait has an end, since it is for the `head` that the process first read, however the log grows meanwhile. The
[guarantees](../../docs/guarantees.md#4-membership) state it.

Cost: none known.

Test: `test_a_hefty_write_is_answered_too`, `test_a_write_that_follows_an_interrupted_one_is_answered_too`,
`test_a_large_write_gets_through_a_full_link` and `test_a_new_process_is_answered_once_it_has_caught_up`, in `tests/writer/test_answers.py`.
What is left is shown by `test_a_new_process_writes_through_a_full_link`, which is expected to fail.
