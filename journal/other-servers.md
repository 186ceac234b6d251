# Other settings, policies and servers

Run against stand-ins for what AWS documents, 0.1.0 ignored most of botocore's settings, failed every write under AWS's
example encryption policy, and could not create a store on Ceph.

## Who resolves the settings

Copying botocore's rules would never be finished, and a missed rule sends a private store's requests to AWS. Always
asking it costs too much: a `get` took 484 ms that way and 143 ms without, at the median of 15 on a loaded machine. So
we read a short list of settings that we know, and any other sends the question to botocore. The child builds a real
request and stops it before it is sent, because botocore has no public call that gives the final URL.

Assumed roles go in the AWS CLI's cache, not one of ours. It is already private and outside the checkout, and an MFA code
typed for one program serves the other. We did not cache the resolved endpoint, since a stale one is the very fault
that we set out to mend. `botocore[crt]` is not a dependency: one kind of profile needs it, and the error names it.

## Where `--sse` is kept

| Place | Why not |
|---|---|
| A field of `head`, or its metadata | A 0.1.0 writer drops it. |
| A mark in the store's id, which says "read the object" | It rests on no absence. But a store that exists could never adopt it, and a lost object would stop every writer. |
| An object that each process reads | Two more requests for every command that writes |
| **An object, noted by each checkout when it joins** | Chosen. A denied PUT has it read again. |

The object's absence does decide something, so a read and a listing must both show it. If both lie, the checkout's writes
get the bucket's default encryption or are denied. No record is at stake.

## Ceph and SeaweedFS

Ceph 16 answers 412 to a quoted `If-Match`. Sending it unquoted everywhere was the small fix, but a server that
skipped a malformed condition would lose writes, and existing stores would never be probed for that. So the probe
unquotes only after a true condition has been refused, runs every test in that spelling, and stores what it learnt.
Ceph's 304 has no ETag. We accept such a 304 if it has an S3 request id, and still refuse one with another ETag.

*What failed:* the probe took 30 s on SeaweedFS, which is all of `init`'s timeout, since each of its six races ran into a
request's timeout. Its three keys are now tested at once.

## 409

When every overlapping PUT gets 409, the probe counts the race as passed and sends one writer alone. The write path was
left as it is. On a stand-in where *all* who overlap lose, two writers made 12 to 16 commits a second against 19.5
with no 409s, and twelve made 45 to 51 against 61, in runs of 8 s.

| Tried | 2 writers | 12 writers |
|---|---|---|
| Pause at the first 409, not the second | 14 to 16 | 43 to 54 |
| Pause for up to four latencies | 15 to 16 | 44 to 55 |

Neither is clear of the noise. AWS documents that the first PUT to finish wins, which is milder than this stand-in.

## The newest Python

The first run on conda-forge's 3.15 found that no command could start under a lease, because that build's `posix_spawn`
cannot start a session. The quick tests had all passed, so CI's subset also has those that start processes and use TLS.
