# streams-05: a feed opened in an outage skipped its own process's write

State: partly fixed

**Found by** a tester of the fixes, a model.

**Showed.** After one error, the feed never gave a put made since the outage. Another put was refused after 0.3 s of its
6.

**Cause.** The first fixes of hang-23 and wrong-09. Writes waited only for the feed's first read of `head`, and failed
with it.

**Fix.** Until the feed has its place, a write reads `head` for it, within the write's own timeout. The reader still
hears of the failure once, since others' writes in the gap are missed.

**Cost.** None known.

**Test.** `test_a_feed_opened_in_an_outage_skips_no_write_of_its_own_process_and_fails_none`.

Still open: After its one error, the feed goes on without what others wrote in the gap. Nothing more was tried. It could
end for good, or find its start by the commits' times. The test of this is in
`tests/known_issues/test_open_partial_answers.py`.
