# The S3 client

**Chosen: asyncio and httptools, with our own SigV4 signer.** The losers, aiohttp with `aws-request-signer` and obstore,
are in `tests/bucket/clients/` at commit `da236e3`, with the script that measured all three.

## The problem

The log trusts only evidence, so the client must never resend, must show raw statuses, and must not mistake a
stranger's 200 for S3's. It also sits under every speed target:

- `bucketlog get` may take three times a bare `import asyncio, json, sqlite3`. The client may use half of that slack.
- 2,000 processes share a machine, each within 40 MB.
- A combiner makes 2,000 small GETs and 60 LISTs of 400 keys a second, in well under half a core.
- A restore pulls 5 MB objects, 16 at a time, at over 1 GB/s.

We would rather use a well-kept client than own HTTP code, so we built all three behind `Bucket`.

## Measurements

`python tests/bucket/clients/compare.py` at `da236e3`: Python 3.11, uvloop, plain HTTP to the test store on loopback,
every answer checked. The combiner row uses the `s3` profile. The machine, a 32-core AMD EPYC, was busy with other work:
these are medians of three interleaved runs, with their range. TLS would add to every row and was not measured.

| | httptools 0.9 | aiohttp 3.14 + signer 1.2 | obstore 0.12 |
|---|---|---|---|
| Import, CPU ms (bare Python: 85)¹ | 11 | 177 | **5** |
| Private memory after one GET, MB² | **13.0** | 21.6 | 14.7 |
| Threads | **1** | **1** | 34 |
| CPU a small GET, µs | **60** (41-63) | 177 (144-237) | 583 (511-584) |
| CPU a small PUT, µs | **58** (43-64) | 155 (153-171) | 418 (380-447) |
| CPU a LIST of 400, ms³ | 1.4 (1.1-1.4) | 1.0 (1.0-1.0) | 4.3 (3.4-4.7) |
| Combiner, cores | **0.34** (0.32-0.34) | 0.66 (0.62-0.66) | 1.37 (1.21-1.39) |
| Restore, GB/s | 2.0 (1.7-2.1) | 1.0 (0.9-1.0) | **2.8** (2.7-3.3) |
| LIST answered with HTML | unknown | unknown | **an empty page** |
| GET from a missing bucket | denied | denied | **missing key** |
| 503 | throttled | throttled | failed |
| The bucket's clock | read, and signed with | read | not exposed |

¹ Measured apart, the median of 21, with msgspec already imported. ² At `073d667`, before the package's `__init__`
imported the rest of the product. ³ The first two share a parser; an earlier run had them level, at 1.1 and 1.0.

aiohttp's import alone is the whole slack of `get`, and it misses the combiner's budget. Its resending is switched off
only by a private attribute. obstore starts fastest and downloads fastest, but a combiner would need more than a core,
2,000 processes would run 68,000 threads, and it cannot tell us the time or that we are being throttled. The price of
the winner is about 400 lines of connection, pool, dialer and signer. llhttp does the parsing and OpenSSL the TLS.

## What we changed after measuring

**Large bodies.** Joining chunks gave 1.0 GB/s, and two thirds of the CPU was in the kernel, faulting in fresh pages.

| Receiving 5 MB bodies | GB/s |
|---|---|
| A list of chunks, joined | 1.0 |
| Appended to a `BytesIO` | 0.9-1.0 |
| The same, sized in advance | 0.7-1.5 |
| The same, with glibc's trimming turned off (not a library's to set) | 1.3-1.7 |
| **The socket reads straight into the sized buffer, past the parser** | 1.9-2.5 |

**Listings.** With ElementTree a combiner took 0.36-0.42 cores, and garbage collection was the largest item in its
profile. Scanning the entries with four regular expressions, and parsing only the envelope as XML, took it to
0.27-0.34. If the four columns do not line up with the entries, the page is unknown.

**Certificates.** Loading the system's bundle took 33 ms, three times the client's import. OpenSSL reads the system's
certificate folder on demand, in 1-2 ms, so that is tried first and the bundle only if it fails.

## Credentials run in a child process

Profiles, SSO and roles are botocore's job. Inside our process it would stay in memory for good, read `os.environ`
whatever we passed, and a hung look-up could not be stopped. A child solves all three, and each refresh reads the files
again, so a new login reaches a running worker. It costs 0.3 s at the first request. **So `get` misses its target unless
the keys are in variables.** A cache on disk would fix that, but credentials must never be stored.

## What the tests found

- MinIO hangs up after a 412 or 403 without saying so, which failed the *next* request. We now drop the connection after
  such refusals, though not after a 404 or a throttled read, where reconnecting would add load.
- A slow upload timed out while it was moving: the kernel took 4 MB at once, and the rest looked like silence. Uploads
  now go in slices with `TCP_NOTSENT_LOWAT`.
- Random resets and cancellations made uvloop log fatal TLS errors. We blamed an exactly filled read buffer, then
  aborting inside a callback, and both guesses were wrong. A trace showed a handshake cancelled as it completed.
  Handshakes now finish, and the connection goes to the pool.
- That fix opened a gap between connecting and writing, in which a reset made uvloop raise. The check for an open
  connection now sits directly before the write.
- We first took a 404 as a confirmed delete. S3 answers 204 for an absent key, so that rested on an absence.

## The clock

A `Date` is rounded down ([not by S3](false-reads.md#dates)), so each reply bounds the bucket's clock from below. We keep the best bound and start again
when a reply contradicts it. That follows jumps at once, never runs ahead, and came within 20 ms of a local MinIO
after a few dozen replies. Dates on replies that are not S3's are ignored.

## The rules for requests

- The S3 client never resends a request, because a write that had landed would then be told that it lost. The layers
  above decide what to retry.
- A request is given up when it is silent for its timeout, or a process's transfers together fall that long behind
  8 KiB/s. Later tries wait longer, and a call's timeout starts again while a slow transfer moves.
- No request waits for another to finish, so transfers cannot delay a lease's renewal.
- A connection is kept through 18 s of idleness, and is not used in the second before a server is known to close it.
  It is left after three server errors in a row, and its address goes to the back of the line.
- A name's addresses are raced, a quarter of a second apart. While the resolver is slow, its last answer is used.
- After a 307 from S3, requests go to the new address for five minutes, unless that would give up TLS.
- Bodies and conditions are signed, and each PUT carries the `Content-MD5` that Object Lock asks for.
  Messages quote only an error's code and text, with any secret removed.

`init` and `doctor` test the server under `probe/`, and remove what they wrote. They race eight writers six times, and
then try outdated conditions, a 304 and a range. `init` refuses a server that fails, and reports it unavailable if
faults spoil the test. A server that fails only rarely can still pass.
If a server refuses a true `If-Match`, the test goes on with the ETag unquoted. That spelling is used only if it then
passes the same races and refusals.

Nothing here has run against AWS. Signatures are compared with botocore's and accepted by MinIO. Profiles, SSO, roles,
TLS, proxies, redirects, checksums and encryption headers are tested against loopback mocks, and the policies and the lifecycle rule against
MinIO. AWS's host names are only compared with botocore's. AWS may answer 403 for a missing key where MinIO answers 404, since
the policies limit listing to the prefix.
