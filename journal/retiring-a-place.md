# Retiring a place

## The problem

In a drill, a store was failed over with `recover --to --force` while its region was down. The region came back and took writes, so a deploy with `limit = 1` ran in both
places. `doctor` passed both, and no command would close the old one: `recover` refuses a place that has gone on, since that may be a rehearsal's original.

A failover and a rehearsal were the same command, so nothing in the new store could tell whether the old place was its own to close.

## The rules

1. **The user says which it is.** `--force` needs `--failover` or `--rehearsal`. Either default is dangerous: one lets a drill close production, and the other leaves a failover with no remedy.
2. **Only a record gives leave.** A failover writes `former-homes/` in its own round. A rehearsal deletes any that it inherits. `retire` closes only a URL and endpoint that such a record names,
   which holds this store's id, names itself as home, lacks the failover's lineage, and has no [other failover's](bugs/retire-02-second-failover-closes-the-first.md) that this store lacks.
3. **The closing swap holds the last `head`,** as a move's does. Whatever was saved is in that `head`, or in the spares that the end mark then runs into. So a killed `retire` can always export.
4. **The record goes last,** after the export is on disk.
5. **What is not proven to be in the store is exported.** The old place may come back behind, or rolled back and gone another way. The store's trail then says which rounds they share.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the last `head` goes | A third field of the handover | The move's own field: `move` in an old checkout would "finish" it, and prune the new store by the old one's index. A separate object stored first, as a recovery does: that adds a round trip to a race with writers. |
| A forwarding address at the old place | Follow a move's | Follow any: after two failovers from one backup, the mistaken one would follow the first one's address and close the real store. We saw this only on rereading the first draft. |
| The export | A line for each change, jobs' too | `log --json`: it cuts imports short, and hides jobs' values. Only the records that differ: it loses who wrote what, and values that were overwritten. That is kept for history that the old place has dropped. |
| Merging | None | The two stores have run the same jobs and locks. Only a person knows which write should win. |
| A region that never returns | `--force` forgets it | A warning that cannot be ended is soon ignored. |

## What is left

A failover *from* the real store, or from its backup, may retire it: only the user's word tells that from any other failover.

`retire` does not export jobs' shared output, which stays at the old place. If the old `head` is put back and a collection runs, both during the one closing swap, it closes the place but cannot export, and says so.
