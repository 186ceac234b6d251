# Serving other languages

The manual's recipe started a process for each call, so 1,000 reads from Node took 61 to 169 s. The target was 0.3 s.

`serve` takes its methods' parameters from the async API's signatures, and its results from `--json`, so there is little to keep in step.

## Order

| Option | Why not |
|---|---|
| One call at a time | A program with one connection would have each read wait behind each write, and for 30 s in an outage. |
| All at once, as JSON-RPC allows | A script that pipes in `put` and then `get` would not read its write. |
| **A call waits for earlier ones that may touch its keys** | Chosen. Waits and watches hold up nothing, and a renewal waits for nothing. |

## Leases

A block of Python fences all of its process's writes, which would let one client's loss refuse another's. So `serve` holds leases outside any block.

A paused client keeps its connection. After two thirds of a TTL with no renewal from it, `serve` stops the lease, and does not release it. Others thus wait up to five
thirds of a TTL from its last call, where they wait one TTL for a paused process. Sending a heartbeat only when the client has asked since the last would close that gap, but would
put the client's timing inside the code that renews every lease.

## The end of a commit

A line of its own would break every reader that takes `key` from each line. So the commit's last change has `ends_commit`.

## Speed

Milliseconds for 1,000 reads, one by one, as medians of five. The host was shared, with a load of about 100 on 32 cores, so only the alternated runs compare well.

| Step | Records | Standard streams | Socket |
|---|---|---|---|
| Threads copy the standard streams to a socket | 1,000; 4 million | 344; 447 | 182; 297 |
| Pipes are read on the loop, and threads serve only files and terminals | 1,000; 4 million | 116; 316 | 171; 287 |
| That again, alternated with the next row | 300,000 | 196, 302, 275 | 257, 364, 452 |
| Reads of 64 KiB in place of 256, and no extra turn of the loop for a lone call. Not timed apart. | 300,000 | 175, 244, 186 | 177, 388, 186 |

The manual's client for Node then took 166 to 253 ms on 4 million records.

One client's reads were also timed beside another's. Scans, unread answers and an endless line delayed them by 160 ms at most. Three things were worse:

- A flood of blank lines never let the loop go: 340 ms a read. It now yields for each.
- A client that had gone still had its queued scans run, which held up the server's exit for 30 s. They are now skipped.
- A message of 1.5 million small objects held the loop for 2.2 s. Large messages are now parsed in a thread. The parser keeps the GIL for part of that,
  and a large commit is still encoded on the loop, so such a message does delay others.
