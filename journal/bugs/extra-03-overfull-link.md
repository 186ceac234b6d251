# extra-03: overfull link

State: partly fixed

Found by: the project's own measurements.

Showed: A holder that stays over twice its TTL behind the log, on an overfull link, loses its lease, so its job can
start again.

Cause: Being behind costs no lease, since the holder reads the front of `head` by itself. But a catch-up asked for 16
segments at once, and that small reply, or a renewal's, queued behind them all.

Fix: A process that holds a lease, and whose reads of `head` take over a second, downloads one segment or attachment at
a time. With the log at over three times a link of 18 kB/s and a TTL of 15 s, a real `lock` lost its lease after 79 s
before, and now kept it for all 130 s.

Cost: Such a holder catches up more slowly if its link is far or throttled, and not full.

Limit: A link that serves replies strictly in turn, and takes over half the TTL for one object, still costs the lease. No reply
reaches the holder in time, and it cannot tell that from being cut off, so promise 2 makes it stop. Nor can it keep others off, since
each renewal needs the last one's reply. A [renewer](../renewer.md) shares the link, and any program's download has the same effect.
The manual gives the limit.

Failed attempt: Reading segments in ranges of 16 kB, one at a time, lost the test's lease just as soon. The replies that
hold it up are of `head` itself: 34 and 51 kB, at 18 kB/s and a TTL of 5 s. A busy `head` changes between ranges, so it
cannot be read in pieces. What remains is for a lagging holder to follow only sealed segments, and so never be current.

Later: This fix brought standin-10.

Test: `test_a_holder_that_falls_far_behind_on_an_overfull_link_keeps_its_lease` in `tests/replica/test_full_link.py`.

The fix of [job-52](job-52-own-downloads-cost-a-lease.md) has since replaced it.

Still open: The limit above, in which one object holds up every reply. Segments and attachments could be read in ranges,
which was not tried again. The test of this is in `tests/known_issues/test_open_slow_links.py`.
