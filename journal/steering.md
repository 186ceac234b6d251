# Who steers the fleet

## The problem

A runner read its own `bucketlog.toml` and told the store about it as it started. Engineers run `work` on branches, so
one `work --until-idle` on a laptop, even for another queue, changed production:

- A schedule that the branch had added to `deploy` went into the store, and production deployed at every slot with the
  branch's arguments.
- The last runner to start set a limit. An old branch's `limit = 4` replaced 1, and three deploys overlapped.
- A job submitted without a queue had whichever queue its reader's file gave it. `job show` said that its queue was
  paused, and a branch that named no queue ran it.

We had weighed the first two, and guessed wrong: we feared an edit that silently does nothing more than an edit that
silently does too much. The first costs a warning and a command. The second costs a deploy.

## What a runner may change

| Setting | Option | Why or why not |
|---|---|---|
| Schedule | The first runner adds it | The fault above. |
| | **Only `apply`** | Chosen. A store of the first release, which holds only marks, needs one `apply` after upgrading. |
| Limit | Only `apply` | A new `limit = 1` would then let jobs overlap until someone read the warning. |
| | **A runner may tighten it** | Chosen: the wrong file then costs only time. Tighter means that it allows nothing new, so 1 for each site is not tighter than 4 in all. |
| Queue | Fix it in each job at submission | A submitter may have no file, or a branch's. |
| | Only `apply` | Every file with a `queue` would send its jobs to `default` until then. |
| | The last runner, while nothing is pending | A production that runs `--until-idle` from cron would lose the name between runs. |
| | **The first runner records it, and `apply` changes it** | Chosen. A runner that names no queue and does not serve `default` records nothing. |

A runner tightens only as it starts, or it would undo an `apply` at once. It does so again at its next start, and says so.

A name's queue lies among the marks, which runners already follow. A runner offers the store's queue in place of its
own, so the matching did not change, and each claim expects the record's version, so a runner that has not heard of a
move cannot start the job.

`apply` lifts a limit that the file's definition lacks, as it removes a schedule. Otherwise the store could differ
from the file for ever, with no line in the file to show it.

## Whose files

A git worktree inside a checkout has its own `bucketlog.toml` and no `.bucketlog`. Using the inner file would run the
branch's commands on the outer folder's scripts, so `work` and `apply` refuse, and name both ways out.

A job inherited its runner's `BUCKETLOG_DIR`, even when `-C` had overridden it. Always setting it to the workspace would
send a job that makes a scratch checkout, such as a test suite, to production. So it is replaced only where it was set. A job
that leaves the workspace for a folder with no checkout finds its runner's through `BUCKETLOG_WORKSPACE`.

## A runner whose code is replaced

`pip install` under a runner left old code in memory and new code on disk. The runner imported some modules on first
use, after a claim, and started function jobs and their watchdog from the disk.

| Option | Why or why not |
|---|---|
| Compare versions | Installs from git share a version. |
| Copy the package at the start | Its dependencies would still change, and an upgrade would never take effect. |
| Start itself again | A library cannot, and its running jobs are its children. |
| **Load everything first, check the files before each claim, and leave if they differ** | Chosen. It finishes its jobs and exits with 1, so a service manager starts the new code. |

The check compares each file's inode and change time, and reads the files only if those differ, so installing the same
code again costs no restart.
