# hang-07: a write of 2 MB is never saved through a slow link that buffers

State: fixed

Found by: the `earlier` tester, a model.

Showed: At 2 Mbit/s, every try timed out.

Cause: Behind a proxy that takes a body at once, an upload shows no progress, and its timeout did not grow enough.

Fix: It grows fourfold for as long as the bucket answers. See [slow is not dead](../false-reads.md#slow-is-not-dead).

Cost: The tries that are given up use the link too: the put took 26 s, for 8 s of data.

Test: `test_a_bulky_upload_that_timed_out_gets_longer_if_the_server_answers` in `tests/bucket/test_s3_transfers.py`;
`test_an_upload_that_is_silent_for_long_is_waited_for_only_while_the_bucket_answers` in
`tests/promises/test_false_reads.py`.
