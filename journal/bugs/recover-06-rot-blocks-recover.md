# recover-06: on MinIO, one rotted object blocks `recover`

State: fixed

**Found by** the tester of the fixes to `recover`, a model.

**Showed.** A segment that the server would never give stopped it, with any option. If `head` had rotted, `--to` with
`--force` kept 1 of 9 records.

**Cause.** A failed read proves nothing, and there was no way to say that the object is lost. A place whose `head` could
not be read was passed over whole.

**Fix.** With `--discard`, it looks for a way past an object that fails for a whole timeout (see salvage-02). `--force` takes
the segments and snapshots of a place whose `head` is listed but cannot be read.

**Cost.** A place that is down is waited for twice.

**Test.** In `tests/copies/test_left_out.py`,
`test_an_object_that_the_server_never_gives_stops_a_recovery_until_it_is_named` and
`test_a_forced_recovery_takes_the_rest_of_a_place_whose_head_cannot_be_read`.
