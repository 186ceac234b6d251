# Files

## The problem

A value may have 4 MiB. Cut into records, 200 MB took 18 s against boto3's 1.9, and every full checkout downloaded it all.
So a file's bytes must lie in objects of their own. The danger is then that collection deletes the bytes of a saved file.

A file's record is `{"$file":{"id":"ROUND-RANDOM-COUNT","size":N,"sha256":"..."}}`, and any fields that `patch` adds after that.
Its bytes are COUNT pieces of up to 8 MiB, at `lineages/uploads/ROUND-RANDOM.N`, each with a checksum. They need no multipart upload, and no new permission.

## The rule

1. **A file is live if a kept snapshot or round names it.** `stored_log/live_files.py` alone says so, for collection, backups, moves and `verify`.
2. **Only a collector deletes one,** and only if it is not live, and is named below both the floor and the start of the history.
3. **A commit may begin to name a file in two ways,** which the judge checks against the index that it replaces:
   - It is an upload that rule 2 has not reached, and that began after the last move.
   - It is a revert or a rewind, and the commit whose records it puts back is still in the history.

So the live set of a later `head` holds only files that were live in an earlier one, or that its collector may not touch. A collector may be paused for any time.

Every other way to name a file is refused: a `put` or an import of such a record, and a patch that changes `$file`. A patch of other fields keeps the file, which the record already held.

| Case | What happens |
|---|---|
| A copied record, or an export that is imported | Refused, with advice. A copy that seemed to work, and lost its bytes in two weeks, would be worse. |
| A paused writer | Refused once rule 2 reaches its upload. It uploads again. |
| An upload that outlasts the floor's hour | It lands, since it has the length of the history. An erasure or a move makes it start again. An upload that is never committed waits as long. |
| A paused revert or rewind | `HistoryGone`, if it names a file and its commit has left the history |
| `keep`, a delete, an erasure | They only end records. The bytes go when the history does. |
| A recovery | It copies the live files to a new place, and reports those that are gone. No pattern by which it deletes old objects matches a file's name. Its second pass asks rule 1. It can go back to a dead file, so a collector looks at `head` before each 250 pieces, and stops if there has been one. That leaves [piece-01](bugs/piece-01-delete-after-a-recovery.md). |
| A history that is shorter than the upload | It fails after three tries, and says why. |
| Only throw-away runners | Rule 1 reads the bucket, and no local copy. |

## Finding the live files

Each table lists the files in its records, and its `PartRef` points to that list. Each commit's note lists the files that it begins to name, and a reset's those that it carries.
A segment's entry in the index has its oldest file's round. So a collection reads one range of each table that has files, and only the segments that name a file from before the history.
In a store with no files it reads nothing more. If any list cannot be read, no file is deleted.

A recovery and some writers list all of `lineages/`, which the first design would have filled with millions of pieces. A folder beside it would need a new permission, and a listing in every store.
So pieces sort last, and such a listing ends at the first page that has one.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A system record for each file | A rewind leaves it as it is, and every delete, expiry and import would have to end it. Checkouts on demand hold all such records. |
| Names that are hashes of the contents | A new upload could take the name of an object that a paused collector is about to delete. |
| Look up each listed object's key in the oldest snapshot | The key would be in the object's name, and so in access logs. It takes a lookup for each file. |
| Scan the records | 30 GB an hour |
| Let any value name a file, and have the judge look for a witness | It reads every value in the combiner, and an import has no witness to give. |
| **Lists in tables and notes, and two ways to begin naming a file** | Chosen |
