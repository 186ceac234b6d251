# Keeping a dead client's writes in order

A killed process's writes are settled by the checkout's next write, which finds their ids under `sending/` with the lock free. A
client of `serve` holds no such lock, and `serve` outlives it ([loss-67](bugs/loss-67-dead-clients-writes.md)). Only the last option was built.

| Option | Why not |
|---|---|
| `serve` drops the queue and notes doubts when it sees that the client has gone | A `serve` that is paused or busy sees it after the successor has written. |
| Note the client's process id beside each write, and let the next writer look whether it lives | Nothing says which process is at the far end of a pipe. |
| Treat every served write as abandoned | Each neighbour's write would cancel a healthy server's. |
| Wait for the served writes that are under way, and cancel them only after 2 s | Chosen. It needs no knowledge of who is alive. |

`serve` notes an id, then asks the kernel whether its client can still read, and only then sends. So every id that can land was on disk while its
client lived, and a write that begins after the death finds it. A cancelled write gets a new id, which passes that test only for a living client.

That alone starved a write that needs over 2 s (isle-02). So a running `serve` also vouches for its clients in its note, and only a silent one's writes are cancelled.

A client whose input has ended is still there: that is how `echo ... | bucketlog serve --stdio` works. If the replies go to a file, a
killed sender looks just the same, and its calls are run.
