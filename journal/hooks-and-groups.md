# Hooks, watching jobs, and groups

## The problem

A CI system built on the ledger could learn of a failure only by polling, and a second push could not cancel the first one's jobs.

## Hooks

A hook goes in the commit that stores its job as failed or lost. That commit already expects the job's claim, so it lands once, and needs no record of its own.

| Question | Chosen | Not chosen |
|---|---|---|
| A lost job's runner may come back. | A hook writes the job off, as a dependent does. | Announcing the loss and then a success or a second failure. |
| A job shows as lost once its grant has closed, before anyone stores that. | Whoever stores it submits the hook, as does a retry that comes first. A cancel or a delete that comes first submits none. | Having every sweeper know about jobs. |
| The completion can carry the claim of a job that it lets start. | Not a hook's, since this runner may be the broken one. | Keeping hooks off that machine, which delays each one while the others are busy. |
| A failed attempt saved records, and a rewind undoes them. | The hook stays, since the failure does. | Cancelling it as any job of that commit. |

The simulation checks each commit: it submits hooks for just the jobs that it ends. With the hook left out of losses on purpose, its first seed failed.

## Watching

A watch must resume after any commit, so it can keep no state. A job's record is written again without a change of state, as when it is written off, and a retry looks like a release from a hold.
But an end always deletes a claim, unless it is a cancel. So `job watch` gives ends, and no other states. Marking every rewrite would have cost each pipeline bytes.

## Groups

A group lists only the jobs that can still run. A list of all would pile up among the system records that every laptop holds, and a search of the ledger would be too slow on demand.
The superseding commit checks the list's range, so two that race cannot both miss each other.

It also expects each job that it cancels, and so can lose races. In virtual time, near the bucket, superseding 2,000 jobs took 0.1 to 0.2 s while one ended each second, and 0.3 to 0.6 s while 20 did. A far laptop was not measured.

## Naming the job of a commit

The job's id follows the message, behind a NUL. A field of `Note` would have needed one in `Request` too, since a judge cannot tell a job's own fence from one that a write has borrowed.

## With a million jobs

Seconds from a command's launch, on the ledger of `bench ledger`. Each is one run on a very busy machine, with no latency.

| | Whole checkout | On demand |
|---|---|---|
| `get`, for comparison | 0.7 | 0.8 |
| `job submit`, and with `--supersede` | 0.8, 0.8 | 1.3, 1.1 to 1.4 |
| A runner that fails a job and runs its hook | 1.4 | 2.2 |
| `job watch --after`, to its first line | 0.8 | 0.9 |
| `job wait --id-prefix` | 0.7 | 4.4 |
| `runner pause`, `resume` or `reload` | 0.7 to 0.8 | 1.2 to 1.3 |
| `job list --runner`, `job retry --runner --dry-run` | 1.4, 1.6 | not run |
| `job retry --name --dry-run`, which decodes every job | 8.9 | not run |
