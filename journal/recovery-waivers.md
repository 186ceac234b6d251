# What a recovery may do without proof

## The problem

`--discard` let a recovery leave commits out. It also let it pass any object that it could not read, and skip the check for a late round. A yes at the prompt
became that flag. So agreeing to one loss brought others: later commits (loss-68), a job's output (loss-69), and a write in an old version of `head` (loss-76).
Elsewhere silence counted as an answer, with no flag at all (loss-78, loss-83).

## Options

| Option | Why not |
|---|---|
| No waiver for what cannot be read | MinIO answers 503 for ever for a rotted object, and a former bucket may be gone. The store could never be recovered. |
| A flag for each kind: unread objects, silent places, lost endpoints | Three options, and each still covers whatever else fails during the second run. |
| Pass the prompt's highest commit on | There may be several branches. A live one can grow while it stays below the number of another. |
| Ask again when the bucket has changed | On a store that takes writes it would ask for ever, and the user must export again anyway. |

## The choice

- `--discard` covers commits alone.
- `--without NAME` covers one object, former place or endpoint. The refusal prints the name. One that ends in `/` covers a folder, for a disk with many rotted objects.
- A yes passes on the dry run's `effects`, and the recovery refuses any other.

It costs one more run for each thing that does not answer.
