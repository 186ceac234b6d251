# maple-04: small writes wait while the combiner reads their process's large value

State: open

Found by: the tester `maple`, a model. It came with the fix of pond-02.

Showed: While the combiner took 12 s to read a value of 200 KB, its writer's puts of another key took 16 s, in place of 0.5 s. While it could not
read it, they waited 27 s, until the large write was withdrawn.

Also, behind a proxy that hides an upload's progress, a put that waited for a 76 s upload of its key raised `Unavailable` at 60 s. Nothing of it was written.

Cause: The combiner does not know an attachment's keys until it has read it, so `PutOff` holds back all that writer's later writes of records.
`Committer._in_key_order` does not allow the time that an upload is given.

Test: `test_a_put_does_not_wait_for_the_combiner_to_read_another_keys_value`, in `tests/known_issues/test_open_key_order.py`.

Left to try: The writer knows the keys, and could post a write only after the verdict of an earlier attached one that it meets. But large values of one
key would then take a round each, much as in pond-02's failed attempt. Or a post could name its attachment's keys, which changes the format.
