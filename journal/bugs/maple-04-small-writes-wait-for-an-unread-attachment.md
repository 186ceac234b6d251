# maple-04: small writes wait while the combiner reads their process's large value

State: a stated limit

Found by: the tester `maple`, a model. It came with the fix of pond-02.

Showed: While the combiner took 12 s to read a value of 200 KB, its writer's puts of another key took 16 s, in place of 0.5 s. While it could not
read it, they waited 27 s, until the large write was withdrawn.

Also, behind a proxy that hides an upload's progress, a put that waited for a 76 s upload of its key raised `Unavailable` at 60 s. Nothing of it was written.

Cause: The combiner does not know an attachment's keys until it has read it, so `PutOff` holds back all that writer's later writes of records.
`Committer._in_key_order` does not allow the time that an upload is given.

Now: A write is decided after the earlier ones of [its line](../one-line-of-writes.md), whatever their keys, so this wait is the rule. It no longer reaches other lines, threads, jobs or leases.
Behind a proxy that hides an upload's progress, a write in the same line can still time out, with nothing written.

Test: `test_only_a_put_in_its_line_waits_for_the_combiner_to_read_a_value`, in `tests/writer/test_line.py`.
