# loss-11: after garbled reads of a sound segment, `recover` keeps 4 of 32 commits

State: fixed

**Found by** an earlier tester, a model.

**Showed.** Five garbled reads of one segment ended the salvage there, and it exited 0.

**Cause.** Repeated bad reads were taken for damage.

**Fix.** It came with format 2. Only the server's own checksum shows damage. Otherwise the read is tried again, or the
recovery fails. With all five faults seen to strike, 32 of 32 are kept.

**Cost.** A segment that has rotted under its old ETag stops a recovery until `--discard` is given.

**Test.** In `tests/promises/test_false_reads.py`,
`test_recover_gives_up_no_commit_for_a_sound_segment_that_it_cannot_read`.
