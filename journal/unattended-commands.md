# An unattended command destroys nothing that it was not asked to

## The problem

Two scripts showed it on 0.4.0. In one, 1,000 records were deleted and erased by mistake, and the next routine `backup` deleted their last copy and exited 0.
In the other, `apply --yes` in an old branch removed a schedule and a limit that a newer branch had added.

## Backups

A backup must get rid of a leaked secret, and must keep records that were erased by mistake. It cannot tell these apart, so it keeps both, and fails until a person says which.

| Option | Result |
|---|---|
| Refuse to run after an erasure | The backup grows stale just when something has gone wrong. |
| Leave the old `head`, and put new commits under another prefix | Whoever joins the backup gets stale records with no warning. |
| One index with a gap in its history | Every reader of the log assumes that segments are consecutive. |
| **The store's `head`, with a list of earlier ones** | Chosen. Only `--at` and pruning know of the list. |

The list is in the index, so one swap changes both, and no deletion rests on a listing. An earlier `head` is stored before that swap. A pruner deletes one only if it is from before its own round,
so it cannot take the one that a racing backup is about to list.

A stretch stays until the snapshot that followed it is older than the store's setting, which is when the store would have dropped it. The cost is the stretch's objects, which are often a whole base.
`log` and `show` do not read it. A `move` onto the backup drops it, since a live store must not hold what it has erased.

## `apply`

A removal, a looser limit and a schedule whose runs may now overlap all need `--allow-removal` or a yes at the prompt. `--yes` cannot imply it, since scripts already pass that for `keep`.
`--prune` does not either: an old branch's script would have it too. A yes covers only the removals that were shown.

At first a longer `keep` counted as looser. But that is how to stop a mistaken expiry, and it deletes nothing, so it needs no agreement.
