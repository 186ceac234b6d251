# plumb-01: no join succeeds at a server that fails a request for an object's last bytes

State: fixed

Found by: a review of [the join's first read](../six-hundred-starts.md#the-requests), with scripted servers. It was never released.

Showed: `join` failed at its timeout, and `init` made a store but no checkout. The server answered `Range: bytes=-N` with a 500, with a 403 for a rewritten
header, by hanging up, or with a 200 that held only those bytes. No answer was wrong.

Cause: The join read all of `head` only after five statuses that were guessed to blame the range. No other request has that form, so neither `init` nor `doctor` tests it.

Fix: After any failed look but a throttled one, a join reads all of `head`. The list of statuses is gone. So a join whose first request fails by chance downloads the sections too.

Ten such servers were then put before MinIO, where `head` had 1.1 MB and 0.99 MB of it were sections. Each `bucketlog join` took one or two reads of it, and a scan matched the writer's.

Test: `test_a_join_needs_no_server_to_give_the_last_bytes_of_head` in `tests/checkout/test_quick_joins.py`.
