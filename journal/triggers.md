# Triggers

## The problem

To react to a change, a user had to keep a `watch` running, store its place, and submit jobs from it. A fleet of throw-away runners has no such process.

## Who notices

| Option | Why or why not |
|---|---|
| The judge marks a trigger in each commit under its prefix | Every such commit grows, for every laptop. Imports, rewinds and commits judged ahead would each need the rule. |
| One runner holds a lease and follows the feed | It renews for ever in an idle store, and each death costs a TTL. |
| Look at the records' versions | A deletion leaves no trace. |
| **Each runner that defines the job sifts the rounds that it follows anyway. Submitting is a chore, taken in turns.** | Chosen. Only the runner whose turn it is reads the bucket's history, through the code of `log`. |

Sifting passes only commits that certainly owe nothing. The chore moves the cursor even if it finds nothing, which is how the others learn to stop waiting.
If the sifting stopped for want of a round or an attachment, or long ago, turns are five times as long, so that a long read is not repeated by the whole line.
For the same reason a range of over 32 MiB is read only as far as its first change, and its keys are not listed.

A new runner holds only the rounds since the last snapshot. With the cursor further back, every start would read the history and make a commit. So the cursor is moved after each edit of the index.

On the virtual bucket, for 320 s, with 4 kB of log a second under another prefix, and runners that leave after a minute with no job. Each is one run.

| Runners at once, and in all | Trigger | Reads of history | Commits | Bytes of log | GETs |
|---|---|---|---|---|---|
| 5, 28 | None | 0 | 354 | 1,299,610 | 20,632 |
| 5, 28 | Idle | 11 | 365 | 1,301,834 | 21,057 |
| 40, 218 | None | 0 | 708 | 1,365,321 | 69,521 |
| 40, 218 | Idle | 11 | 717 | 1,367,155 | 70,859 |

With 30 changes under the prefix there were 30 jobs, and 36 and 39 reads. A store with no trigger makes no new request or commit. `bench jobs` itself was not run.
The costs are 0.15% more log here, and that a runner with a trigger is woken for users' rounds too. The larger run took 16% more CPU, on a busy machine.

## Gathering

A delay alone makes a job for each second of a long burst, and they may run in any order. So a trigger also waits for its last job to end.
The job's record would tell that, but every runner on demand would fetch it. The ids start with the job's and the trigger's names, so the waiting line and the claims tell, as they do for a schedule's `overlap`.

## Own writes

A commit names its job's id. Imports and reverts did not, and would have looped. The id of a triggered job shows whose it is even once it is pruned. For any other id the chore looks in the ledger,
so a nightly or manual run of the same job starts nothing either.

## History that is gone

Stopping until a person acts would turn each erasure into an outage. Keeping history for the cursor would let a forgotten trigger block an erasure. So the job is submitted, and told that its keys are unknown, as after a rewind.
A runner that was following reads on from where it had sifted, so an erasure under it starts no job.

## With a million jobs

Seconds from a command's launch, on the ledger of `tools/page_speed.py`, with no latency, on a busy machine. The worse of two runs.

| | Whole checkout | On demand |
|---|---|---|
| `get`, for comparison | 0.5 | 0.5 |
| `apply` (one run) | 0.7 | 0.6 |
| `trigger list` or `status`, while one is due | 0.6 | 0.6 |
| `work --until-idle`, for a job that was submitted by hand | 1.0 | 1.0 |
| The same for a change, with its second of gathering | 2.0 | 2.1 |
