# Upkeep that outlives a command

A fleet of throw-away runners may have no process that stays open. Its commands did overdue upkeep as they ended, for at most 5 s, and
each began afresh. So a snapshot that took longer was never made ([other-17](bugs/other-17-no-snapshot-from-short-commands.md)).
Fifteen puts from five checkouts, behind 40 Mbit/s, left 54 MiB of log with no snapshot, and five of them wasted 5 s.

| Option | Result |
|---|---|
| Layers, which are small | Built earlier, and expected to close the bug. A first base, or the layer of a large write, is still too long. |
| Give a command longer, the more overdue the store is | Not built. The manual promises 5 s, and a base of 3 GB would hold a `put` for minutes. |
| Have the next command resume the upload | Not built. One part can take over 5 s, so it needs multipart uploads. A new runner has no notes, so their state would have to be in the bucket, and each command would fold the same old position again. |
| **Leave a process to finish, as `git gc --auto` does** | Chosen. With it the same fifteen puts got their snapshot, in one run on three cores of a shared host. |

The command still tries for 5 s first, so a process is left only where it used to give up. At most one is started by a checkout in an hour,
and [a machine runs one at a time](bugs/upkeep-01-background-processes-pile-up.md).

- **It waits in line for the upkeep lease.** Otherwise the next command could take the lease while it was starting, and so on for ever.
- **In a large store it first waits as a follower would,** if it is far or on demand. Otherwise a laptop's `put` could hold the lease through
  the upload of a whole base, which a near checkout would have made in a minute.
- **A command under a lease starts none.** All that such a command starts must end with the lease.
- **The library starts none.** A program's `close()` should leave nothing running, and the program can call `db.keep_up()`, which has no time limit.
- **It expires nothing.** A sweep that is cut short keeps its deletions, so commands finish it between them.

A runner that is thrown away in the middle leaves the lease held. The next process finds its heartbeat old, and takes over after a TTL.

A large write made no layer overdue, since only segments' sizes counted, and its bytes are in an attachment. It now does once it is ten minutes
old, by when any follower would have acted.

**Limit:** if every machine is destroyed as its one command exits, nothing of the store's runs for over 5 s. Such a fleet must schedule `snapshot`.
