# Whatever a commit relies on is checked by the judge

## The problem

Three open bugs had one shape: a writer looked at something, and then sent a commit that did not say so.

| Bug | It relied on | What earlier tries did |
|---|---|---|
| [loch-05](bugs/loch-05-pending-job-deleted-under-a-commit.md) | A pending job still existing | Expected its version. Beside three busy runners, submitting 1,000 again took 83 s in place of 1.1. |
| [elm-01](bugs/elm-01-post-through-a-removed-endpoint.md) | Its endpoint still being listed | Only a job's claim expected the record `home`. |
| [juniper-02](bugs/juniper-02-rewind-to-a-rewind-leaves-a-job.md) | The history still having some submissions | Read what was left, and said nothing. |

They stayed open because a new precondition needed a new format: an older combiner dropped a field that it did not know,
and committed the write unchecked.

## What was chosen

**A record starts with these bytes.** A job's record begins with its name and date, which no change of state alters.

| Option | Verdict |
|---|---|
| A version of -1 for "present" | It passes if the job is deleted and another takes its id. |
| A list of its own in `Request` | Every place that joins, splits, compares or fetches expectations would need it too. |
| Bytes in place of the version, in `expect` | Chosen. One function, `is_met`, serves the judge and commits that are judged ahead. |

The bytes are cut from the stored record. Encoding the name and date again was tried first, but a date that was stored as
`123` would come back as `123.0`, and the commit would conflict for ever.

**The store lists this endpoint.** It is a field of the post, and not of each request, since a process has one endpoint, and
its own rounds were already checked. A post gives an alias's listed name too. With only that name, a process would be
refused after its own endpoint was added and the other removed. The claim's special check is deleted.

**An unknown term is refused.** The first design was a last field that catches whatever a later release appends. It needs
unused fields left off the end, and msgspec's `omit_defaults` does not do that for arrays. So a request never grows. Later
terms go in one map, which costs a byte while it is unused, and a judge answers with a verdict. Failing to decode the post
would be safe too, but its writer would hear nothing.

A rewind has nothing for a judge to check, since the history is read before its round. It raises `HistoryGone`.
