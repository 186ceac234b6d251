# What makes a bad read evidence

## The problem

The client called an object damaged after four reads that failed their checksum, if a listing showed the same ETag. But
the ETag travels in the headers, so it said nothing of the body. Five garbled GETs of a sound segment made `recover`
keep 3 commits of 32, and one made `gc` start the trail again. Two 404s counted as absence wherever a caller suppressed
`Missing`. The common mistake was to count repetitions. A cache with a bad copy repeats itself for ever.

## Damage

| Option | Why not, or why |
|---|---|
| More reads, or identical ones | `head` had this rule. A stuck bit passes it, and `recover` then replaces a healthy `head`. |
| Trust TLS | It ends at the first proxy. |
| Send a SHA-256 with each PUT | It is computed already, but it covers only what we wrote. Damage is what somebody else wrote. |
| **The server's own checksum** | If the bad bytes match it, the server holds them. One read is then enough. |

The ETag is the MD5 on most buckets. Under KMS it is not, so the client then asks for the object's stored checksum. S3
documents that an object uploaded without one gets a CRC-64/NVME, which is eight lines of slow Python on a path that
is almost never taken. This has not run against AWS. The ETag must also be in a listing, since a proxy's page can carry
a true checksum of itself.

Bytes that have rotted under an old checksum, or a server that gives none, cannot be told from a bad link. That stays
`Unavailable`, and names the object. A person can delete it, and absence can be shown.

## Absence

`read` raises `Missing` only once a listing also lacks the key. We first meant to add a second exception for sure
absence, but each `suppress(Missing)` would then have been wrong by default. A real miss costs one LIST more.

A listing has no checksum. Where one entry decides something, as the anchor's date decides whether `backup` may overwrite
a `head`, two listings must agree, and a GET must confirm an absence. `recover` lists twice, asks again after the last
key, and refuses a listing that lacks an anchor which it can read. A server that hides the same last keys from every
question cannot be found out, since nothing is left that names them. What `recover` leaves behind is kept for the length
of the history.

Every other place that acts on a failure was examined, and these were left:

| Place | Why it is safe |
|---|---|
| A garbled or missing heartbeat, or `head` missing in `recover` | The next step is a conditional write, which tests the guess. |
| The watchers' seats are rewritten when garbled | They are advice. Demanding proof could leave a fleet with no watcher. |
| A garbled post, bell or outline is skipped | The writer posts again, and the segment is read instead. |
| `gc` and pruning delete from one listing | Each key is judged by its own name. One left out waits for the next run. |
| `traits` has no checksum | A garbled name or value is now refused, and an error from KMS has it read again. |

## Slow is not dead

Every timeout that was fixed became a wall. A listing of `leases/` that took 6 s never finished, so no dead runner was
replaced. A `join` of 43 MB at 4 Mbit/s stopped after 61 s, since progress meant a whole object, and its two parts were
24 and 18 MB.

Doubling the timeout at each try is the usual answer, but a request that hangs through an outage then outlasts it: tries
at 0, 5 and 15 s miss a bucket that is back at 20. So after one timeout, reads are sent every 5 s as before, but are left
open, and the first answer wins. The next request's timeout is twice the last answer's time. Without that, each sweep
would begin with a failure, which a watcher takes for an outage and waits out.

The HTTP client counts the bytes of transfers that have been moving for over a second, and a call's timeout starts
again if they have grown. Counting all bytes would let polls keep any call alive. A transfer that ends and begins again
with nothing gained is excused three times. The least pace, 8 KiB/s, is now shared among a process's transfers, since
twelve lanes on a 0.5 Mbit/s link each get less.

Uploads cannot overlap, as they would share the link that is the trouble. Behind a proxy that takes a whole body in at
once, as the test store does, they are also silent. Their timeout grows fourfold. Our first version kept the 30 s of
patience, and an import at 4 Mbit/s still failed at 108 s. Now it goes on for as long as the bucket answers a listing.

| Through the command, 43 MB, test store | Before | After |
|---|---|---|
| `join` at 4 Mbit/s | Exit 7 at 61 s | 86 s |
| `join` at 1 Mbit/s | Exit 7 at 61 s | 341 s |
| `put` in a checkout that must first restore, at 4 Mbit/s | Exit 7 at 27 s | 86 s |
| `import` at 4 Mbit/s | Exit 7 at 34 s | 417 s |

Each is one run. The import takes five times what the link needs, because the tries that were given up use it too.

## Dates

S3 rounds `Date` up, and other servers down. No reply shows which, since it looks like a clock that is a second ahead.
This machine's clock could break the tie, but the fastest clock of 1,400 would then start each slot. So what falls due
waits one second more. On a server that rounds down, slots started that much late, until runners
[read the clock closely](jobs-at-scale.md#slots-that-are-prompt-and-never-early).

## Forks

Workers forked just after `open` hung in OpenSSL, 3 starts of 8, because the database's thread had been loading
certificates. A lock around that one call would leave handshakes and imports. So a fork first waits until each of
bucketlog's own loops stands between two callbacks: 0 of 30 hung.
