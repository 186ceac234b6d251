# wick-02: on a narrow, bursty link a large result costs its runner the lease

State: partly fixed

Found by: the tester `wick`, a model.

Showed: At 30 kB/s, in turns of 64 KiB, a job with a result of 1 MB ran twice, in four runs of four. At 20 kB/s or less, the
lease was lost during the upload itself. This is what is left of loch-06.

Cause: After a 412, the upload is read back, and another whole download begins after each 5 s with no headway. Reads of
`head` then time out.

Fix: `create` compares the listed ETag of a large object before it downloads it. After a large upload has timed out, a
holder of leases sends no second copy while small reads are answered late. The job then ran once at 30, 20 and 15 kB/s,
in one run each.

Cost: One listing after such a 412, and two or more small reads after such a timeout. On a slow server that wait can last minutes: [kauri-01](kauri-01-holder-waits-to-resend.md).

Tried: Waiting longer between downloads did not help. Giving a holder's first try the longest timeout kept the lease down
to 10 kB/s, in one run each. It was not chosen, since one hung upload on a good link would then take up to ten minutes.

Test: In `tests/bucket/test_bursty_links.py`.

Later: [A finished job waits ten TTLs for its runner](../finished-jobs.md). That helps only if the link recovers meanwhile.

Still open: The job ran twice at 12 and at 10 kB/s. Where ETags are not MD5s, the upload is still read back. The test of
that is in `tests/known_issues/test_open_bursty_links.py`.
