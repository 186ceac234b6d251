# loss-73: a bucket's clock that is behind hides the delay of a write

State: fixed

Found by: a tester, a model.

Showed: With the bucket's clock a minute behind while one write took 8 s to arrive, a record with a `keep` of 15 s went
7 s after it was stored.

Cause: `Head.delay_s` compared the bucket's `Last-Modified` with a time that came from the builder's clock, so the error
hid the delay.

Tried: The index now states by how much the bucket's date was behind the builder's, and that is added to
`Last-Modified`. A date from before the round's own time is disproved, and the round then counts from when the next
builder saw it. That closes the case as found, for an error that was there when the round was built, or that is larger
than the delay. The frame's doubt could not hold the lag: it also carries the previous round's delay, so the sum would
grow with each round.

Cost: One more field in the index, of a byte while the clocks agree. Earlier releases ignore it, and drop it when they
write.

Test: `test_a_bucket_that_is_behind_hides_no_delay_of_a_round` in `tests/maintenance/test_expiry.py`. What is open:
`test_a_bucket_whose_clock_goes_back_under_a_held_write_does_not_shorten_its_keep` (removed in 73c25172).

Why it is open: If the bucket's clock steps back while the write is on its way, by no more than about the delay, and is
then put right, the record goes early by that step. No fix exists. Take one run in which a write is stored at once, and
one in which it is held for 7 s while the bucket's clock is 7 s behind. Let the writer die as it sends. Both leave the
same bytes and dates, so a later `gc` must do the same in both. In the first it must delete the record once its `keep`
is over. Dating each round only by the next would never expire the last write of a quiet store.

Review: Another model found that argument sound only if the writer dies and nobody watches.

Second fix: A process that has seen the bucket's date step back by over 3 s adds that step to the date of `head` for an
hour, though never past the present (`Timekeeper.fall_s`). So its next round states the true delay, and its own sweeps
wait. The test is `test_a_writer_that_saw_the_bucket_go_back_under_its_write_says_so_in_its_next_round` (removed in 73c25172).

Failed attempt: Timing the writer's own swap. A swap that is held for so long has timed out, and lands unheard.

Left at first: The step is unknown if the next round or sweep is by a process that did not see it. One that did could make
an empty round to tell of it. That was not built: it would race the others, and a reader may not write.

Last fix: Nobody can count a write's age before it is stored, so the bucket's date no longer matters, except at Amazon,
where it is assumed to be right. `date_lag_s` and `fall_s` are deleted. See [Counted ages](../counted-ages.md). The test is
`test_a_bucket_that_is_behind_hides_no_delay_of_a_round`, with a step of 7 s.
