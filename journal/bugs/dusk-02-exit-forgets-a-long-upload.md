# dusk-02: the exit forgets an upload that outlasts its first wait

State: fixed

Found by: a tester of the fixes, a model.

Showed: On Amazon S3, a thread wrote for 7 s after the main thread had ended. Its last write had no spare, and with `head`
and that checkout lost, `recover` lacked it.

Cause: The first wait at exit gave up on the upload's task, and forgot it. Later rounds went to that same task.

Fix: Each new round has the exit wait for the task again.

Test: `test_a_threads_last_write_has_a_spare_though_an_earlier_wait_at_exit_gave_up` (removed in 1a16e835), in `tests/replica/test_spares.py`.
