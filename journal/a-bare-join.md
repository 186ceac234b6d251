# A bare `join`

Every clone, worktree and CI step had to repeat the store's URL and `--on-demand --keep ...`. They can now be in `[store]` in `bucketlog.toml`.
But that file comes with a clone and changes with a branch, so it is neither trusted nor steady.

**The rule: only a URL on the command line takes a checkout to another place.** Nothing here was measured, since no choice turned on speed.

| When the file and the checkout differ | Verdict |
|---|---|
| Follow the file | No. A branch would switch stores. |
| Follow it if the store's id is the same | No. A backup and both sides of a failover have that id. |
| Ignore the file | No. `join` would report success for a store that was not asked for. |
| Always refuse | No. After a move, a CI step would join a fresh clone through the forwarding address, and fail on its second run. |
| Refuse unless forwarding addresses lead from both URLs to one place | Chosen. It costs a few reads, only when they differ. A failed read refuses. |

Other commands do not refuse: one file may serve a staging checkout that was joined by URL, and a stale file must not stop a fleet after a failover. `status` and `apply` warn.

`join URL` does not read the file at all. Merging setting by setting was the alternative, but a broken file would then block a recovery, and
the many messages that say "run `join URL`" would mean something else in each repository. `init` always needs its URL, so a clone cannot create a store.

The table has no key for an endpoint or a profile, and the URL names only a bucket and a prefix, so requests go to the server in the user's own AWS settings.
The file does choose the bucket there. On AWS that may be a stranger's, as with any URL that one is given.
