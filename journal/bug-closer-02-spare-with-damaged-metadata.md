# closer-02: on MinIO, a last spare whose metadata is damaged stops writes and `move`

State: open

Found by: a tester, a model.

Showed: With that object's `xl.meta` zeroed, MinIO neither lists it nor lets it be read, replaced or deleted. Every write and
`move` exited 7, and `recover` called the store healthy. No data was lost. 0.2.2 refuses the writes too, but moves.

Cause: A write must see that the last round owns its spare, and since the fix to again-26 so must a move. A spare whose data has
rotted is still known by its listed ETag. This one gives no evidence.

Fix: None was tried. Going on would take a failed read for the truth: that object may be a rival round with saved writes, which
is how again-26 lost them.

Test: `test_a_spare_that_the_server_cannot_read_or_list_stops_no_write`, expected to fail.
