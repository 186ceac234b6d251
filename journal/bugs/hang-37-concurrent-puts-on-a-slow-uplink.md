# hang-37: concurrent puts do not get through a slow uplink beside other writers

State: fixed

Found by: a tester, a model.

Showed: On a link of 2 Mbit/s, beside two other writers, 100 concurrent puts of 2 MB in all were undecided after 45 s
and 6 to 13 MB of uploads.

Cause: By reading, `writer/policy/posting.py` bounds a post by its count of writes and not by its bytes, so a large one is late
and is sent again.

Fix: A writer has at most a window of undecided bytes posted. That starts at 256 KiB, and becomes what the last bulky
post's speed would carry in 3 s. Cancellations and bucketlog's own urgent writes do not wait for it. On real processes
the 100 puts took under 20 s.

Cost: A process's first burst of over 256 KiB takes a round or two more.

Test: `tests/writer/test_stranded_writers.py`.

Later: That test passed on seeds 0 to 9, and failed on 8 of seeds 10 to 49. The puts are saved, but their 2 MB cost up
to 4.2 MB of uploads. In seeds 13 and 40, a trace shows `Posting.is_let_down` taking the writer for ignored while the
combiner is making rounds. It counts from `first_sent_at`, which includes the post's own upload. The writer claims the
role, uploads a `head` of 250 to 525 kB in vain, and posts again. Seen only in simulation.

Failed attempts, each undone:

| Change | Seeds of 40 that still fail |
|---|---|
| A finished upload's time does not count as the combiner's silence | 8 |
| That, and no claim while over 64 KiB of posts are on their way | 7 |
| A write that was posted once counts as ignored only from its arrival | 7, with up to 3.1 MB |

Those mended one of two causes, and the other hid the gain. A post is named for the round at which it should arrive, and
listings look back 2 s. A bulky one came later than that, so it was found only by its ring, which the next ring overwrote.

| Change | Seeds that upload over 2.3 MB |
|---|---|
| None, once writes keep their order | 9 of 40 |
| A bulky post is named 3 s further ahead | 3 of 60 |
| That, and the combiner owes nothing for a post until it has arrived | 0 of 150 |
| In place of that name, listings look back to the post that a line waits for | 1 of 150 |

The test now has 50 seeds.
