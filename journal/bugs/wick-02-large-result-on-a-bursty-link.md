# wick-02: on a narrow, bursty link a large result costs its runner the lease

State: open

Found by: the tester `wick`, a model.

Showed: At 30 kB/s, in turns of 64 KiB, a job with a result of 1 MB ran twice, in four runs of four. At 20 kB/s or less, the
lease was lost during the upload itself. This is what is left of loch-06.

Cause: After a 412, the upload is read back, and another whole download begins after each 5 s with no headway. Reads of
`head` then time out.

Tried: Comparing the listed ETag instead mended the first case, in two runs of two. It is not adopted yet, and works
only where ETags are MD5s. Waiting longer between downloads did not help.

Test: The two `test_*_does_not_cost_its_writer_a_lease` in `tests/known_issues/test_open_bursty_links.py`, for the read
back and the upload. They show a plain lease being lost, and run no job. The first injects the 412 and the delay of the
first reads.
