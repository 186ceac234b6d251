# dusk-03: a confirmed write ends as `OutcomeUnknown` while it waits for its spare

State: fixed

Found by: a tester of the fixes, a model.

Showed: On Amazon S3, with `timeout=4` and spares throttled, a `put` in an exit handler raised `OutcomeUnknown`, though its
swap was confirmed at once. A late write whose swap had no reply did not wait for its spare at all.

Cause: The fix of scribe-02 waited within the swap, before the write was decided, and so within its time limit.

Fix: The caller waits, once the write is decided. After a wait in vain, nobody waits until a spare has been stored.

Cost: Such a call may outlast its timeout by 5 s. As since scribe-02, each takes one request longer, also on the threads of a
`multiprocessing` child whose target has returned.

Test: `test_late_writes_are_saved_though_their_spare_outlasts_their_timeout_and_wait_only_once` (removed in 1a16e835) and
`test_a_late_write_whose_swap_has_no_reply_waits_for_its_spare` (removed in 1a16e835), in `tests/replica/test_spares.py`.

Second fix: The wait also ends with the call's timeout. The test is in `tests/api/test_time_limits.py`.
