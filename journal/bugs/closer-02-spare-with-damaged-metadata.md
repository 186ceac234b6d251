# closer-02: on MinIO, a last spare whose metadata is damaged stops writes and `move`

State: open

Found by: a tester, a model.

Showed: With that object's `xl.meta` zeroed, MinIO neither lists it nor lets it be read, replaced or deleted. Every write and
`move` exited 7, and `recover` called the store healthy. No data was lost. 0.2.2 refuses the writes too, but moves.

Cause: A write must see that the last round owns its spare, and since the fix to again-26 so must a move. A spare whose data has
rotted is still known by its listed ETag. This one gives no evidence.

Fix: None exists, so the refusal is now in the [manual](../../docs/recovery.md#recover). Take two stores, in one of which that
object is the last round's own spare, and in the other a rival with saved writes, as in again-26. The server answers every
request alike in both. Going on in the first therefore loses those writes in the second, and so does stopping the store for a
recovery, which could not read it either. `recover` now fails on that read too, and no longer calls the store healthy.

Test: `test_a_spare_that_the_server_cannot_read_or_list_stops_writes_since_it_may_be_a_rival`, in `tests/copies/test_late_spares.py`.

Still open: The refusal is safe, but it also stops other checkouts from catching up, and the only way out needs the
server's disk. The proof above covers only going on unasked. A waiver by which the operator accepts the risk was not
tried. The test of this is in `tests/known_issues/test_open_stopped_upkeep.py`.
