# A far client's connections

A new TLS connection costs two round trips before the request's own. 0.1.0 dropped a connection after 4 s idle, so from
reading the code we expected most far writes and renewals to pay that. It also sent 16 tries down one connection that
answered 500, and gave up where a name's first address was silent.

## Measured

`tools/far_client.py` puts TLS and a 200 ms round trip in front of the test store, with the `s3` profile and a close
after 20 s idle. Each checkout has its own store, and writes every 5 to 30 s. One run of each release, side by side
on a loaded machine, gave about 200 samples a row. The times are in ms.

| | 0.1.0: p25, p50, p90, p99 | Now |
|---|---|---|
| Renewal, at a TTL of 30 s | 285, 656, 712, 792 | 250, 266, 303, 340 |
| Write, from a checkout that polls | 461, 489, 555, 641 | 448, 489, 607, 888 |
| Write, from one that does not | 897, 914, 958, 1,020 | 507, 876, 956, 1,021 |

*A wrong guess:* a polling checkout never paid for a handshake, since its polls keep a connection alive and a write
shares the poll that is under way. Over three runs its p99 was 641 to 880 ms before and 604 to 888 ms after, which is
noise. The gain is in renewals, which have connections of their own, and in writes that come within 18 s of the last.

## Options

| Option | Verdict |
|---|---|
| Keep 4 s | Safe against a server that closes at 5 s, but nearly every renewal dials. |
| Send requests only to keep a connection alive | They are billed, and would double an unread checkout's cost. |
| Keep 18 s, and lower that for good when a server closes sooner | One restart of a proxy would teach a runner a low limit for the rest of its life. |
| **Keep 18 s, and avoid only the second on each side of the last close seen** | Chosen. A connection that has outlived that moment is plainly not being closed at it. |

Resending a request that crossed a close is still ruled out, for the reason in [the S3 client](s3-client.md).

A connection is left at its third server error in a row, and not its first. With 1% of requests failing at random,
leaving at once would add two round trips to exactly the requests that make up the p99.

Addresses are raced with asyncio's own helper. `create_connection` can race them too, but not on uvloop, and only after
a look-up that may take 5 s.
