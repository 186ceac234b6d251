# Jobs that wait for jobs

## The problem

A build, its test shards and one report, tried as a new user would, needed a hand-made counter and 24 "maybe report"
jobs for 6 reports, and a red shard would have hung it. One deploy at a time meant taking a lease inside the job, which
holds a runner's slot while it waits. Whatever we added had to be safe beside 0.1.0 runners, which end jobs without
knowing that anything waits for them, and drop the fields that they do not know when they rewrite a record.

One fact settled much of it: a runner of any release can claim only a job that has a waiting record. So a held job has
none, and whoever frees it writes one.

## Who notices that the last dependency has ended

| Option | Why or why not |
|---|---|
| Each runner checks dependencies before it claims | 0.1.0 would not, and every runner would pay for every edge. |
| Only a chore releases jobs | One path, but each step costs two more polls and a commit. |
| Watch one dependency, and move on to another when it ends | No shared key, but a red shard is noticed late, and a done one may be pruned before it is looked at. |
| A counter that each completion reads and expects | A thousand shards would conflict with one another. |
| **A counter that each completion adds to, with `at_least: 1`** | Chosen. Of shards that end together, only the last is refused. It plans again, and frees the job. |

Each edge is a record under the dependency's id, a *tie*. An ended job that still has ties is work left undone, whatever
the cause: 0.1.0, a takeover, a rewind, a fan-out too wide for one commit, or a submission that crossed a completion.
Runners see that in the changes that they already follow, and one chore runs the same code as a completion.

An unknown dependency is refused, where it could have been waited for. A misspelt id would have hung for ever, and
could not be told from a pruned one. It also confines cycles to one commit, where a sort finds them.

## How soon the next step starts

These are from `bench pipeline` with 105 runners of 4 slots among 150 checkouts, on one machine that other work kept
at a load of 40 to 180 on 32 cores. Times run from the end of the last dependency's code. Shards ran for up to 2 s, so
about 200 ended in the last second. The target was 0.6 s at p99.

| Design | A step: p50, p99 | After 1,000 shards: p50, slowest |
|---|---|---|
| The completion frees the job, and the line claims it | 0.16 s, 0.44 s (of 60) | 0.58 s, 0.69 s (of 3) |
| The completion also claims it | 0.09 s, 0.26 s (of 100) | 0.62 s, 0.78 s (of 10) |
| A completion that is planned again claims it too | 0.09 s, 0.18 s (of 100) | 0.42 s, 0.68 s (of 10) |

We blamed the second row on the loaded machine, and were wrong. A trace in virtual time showed that the last shard's
first, refused try had used up its one chance to carry a claim. In virtual time, with 25 near runners of 16 slots, the
slowest of 20 such fan-ins now takes 0.47 s. With lognormal shard times the median is 0.16 s and the slowest 0.44 s.
The floor when ends cross is two commits. With real processes the slowest fan-in is still over the target, and it has
not been measured on the reference fleet.

## Limits

Counting at the claim looked natural, with `at_most` on a counter. But every runner would have to skip the jobs of full
groups at each change, and 0.1.0 would claim without counting. So a job gets a *permit* before it gets a waiting record,
and a permit is one more tie. A 0.1.0 runner can then run the job, and even retry it, within the limit. The price is
that a job keeps its permit through its backoff, and while its queue has no runner.

Submitters must know the limit, so it lives in the store. The runner that started last sets it, which we
[refused for schedules](schedules.md#whose-schedule-counts). The harm differs: a changed schedule runs or loses a slot
for good, while a changed limit lasts until the next start. A file that says nothing changes nothing, which covers
branches from before the limit. A branch with an older, higher number does raise it. An `apply` would close that gap, at
the cost of an edited limit that silently does nothing.

Completions that end together would all hand their permits to the same first job in line. So one that loses only returns
its permit, and the chore admits a batch. A `lost` job's runner may come back, and must then still have its permit. It
is now written off when its permit is returned.

## Gates that shut again

Trials of the second release found six ways to run a pipeline out of order. Four had one cause: something was taken for
settled that could still change. A failed shard could be retried, a lost build could finish, a cancelled deploy could be
cancelled for another reason, and a permit could outlast its limit. The states were tested in a dozen places, and nobody
could see which moves led out of which. They are now one table, which has three stages that had no name: a cancelled job
that is still stopping, one that a dependency cancelled, and one that is lost for good.

| For a dependency that is retried | Why or why not |
|---|---|
| Keep each tie until its dependent starts, and flip it back | A retry would rewrite a whole fan-out, and every start would delete its ties. |
| Refuse the retry while something waits | It is just when people want to retry. |
| **Ask again at each gate, and at the claim** | Chosen. Ties only say when to look. The claim expects the dependencies that are not done, since `done` is final. A runner that finds a gate shut puts the job back. |

Asking again brought a new fault, which we saw before we built it. A pruned id can be another job's, even one that waits
for the dependent, and the two would wait for ever. Comparing times would rest on clocks, so a job keeps each
dependency's `submitted_at` as a token, and tests it for equality.

Making `lost` final would have been simplest, but it throws away the result of a runner that was only cut off. So it
becomes final when another job acts on it, in the same commit.

We had planned to store the whole state in the job's record, and to put every wait under one key. Neither was done. A
stored `running` makes each start write the arguments again, to every checkout. The four kinds of key are four orders of
search: by dependency, by time, by turn and by queue. One function now chooses between them, and no ledger is migrated.

The model plans each move on one view and judges it on a later one. In its first 300 seeds it found a race that the
simulation never had: a claim that crosses the commit which sets a limit is not counted. A range check on the claims
would starve in a busy fleet. So that commit now only marks the limit as new, and the next one that reads it does the
counting, when no claim can slip past. With that, 6,000 further seeds of 300 moves found nothing.

Cancelling 15,000 jobs took 30 commits. It now takes 3, and starts from the far end of the line, so that it meets the
runners only at the last. These are single runs of the command on the `s3` profile, on a machine at a load of 8 to 15.

| 15,000 jobs | Before | After |
|---|---|---|
| With no dependencies | 9.5 s | 3.3 s |
| After one job | 11.5 s | 6.3 s |
| In a chain | 12.5 s | 7.6 s |
| While 24 slots take them | 19.1 s | 9.4 s |

Most of what is left is reading single records of the local copy.

## Who is up

| Option | A month, for 1,400 runners (modelled, at $13 for a PUT a second) |
|---|---|
| A heartbeat every 30 s | $607 |
| A heartbeat every 5 minutes | $61, and the dead look alive for that long |
| Only the line of free slots and the claims | Nothing, but with no version or lag, and an idle runner's death never shows |
| **A roll call** | Nothing, and $0.007 for each call |

The answer is in the object's name, so two listings read them all. A script that called the roll every minute would
cost $300 a month, which is why `queue list` and the metrics count runners from the ledger.

## Logs

Uploading every 2 s would take 90 PUTs for a three-minute job that keeps printing, or about $200 a month for 15,000 a
day. Pauses of a fifth of the time run so far, between 2 and 30 s, take about 20, or $45. Both are modelled. The last
object counts the chunks, so a missing one is an error and never a shorter log.

Masking works on the stream, before it is cut into chunks or into its last 2 KiB. It holds back only an ending that could
start a secret. Holding back the length of the longest secret is simpler, but would hide the last lines of a job that has
hung, which are the ones that people want.

## What the simulation found

The checker replays only grants and job states, and catches ten planted bugs. Runs of 1,200 seeds with about 32,000
grants found nothing wrong with the holds, and two things beside them. With two faults of the bucket's clock at once, a
delay of 3 s was stored as 30 days. And the checker counted a process as dead for only 4 s, so it blamed a sound runner
for a claim that landed after its sender's death.

## Output's uploads, and a runner's checks

- New output is uploaded every 2 s at first, slowing to every 30 s as the job goes on, and when it ends. That is about 20
  PUTs for a job that prints for three minutes, and one for a short job that prints little.

A runner may lack a job's program, script or module, be unable to write in its checkout, or have inherited a lease that
has ended. It then logs why, and leaves the jobs of that name to others, without using their attempts. It tries again
after a few seconds, and then less often, down to once in five minutes. `doctor` finds the same faults, but does not
import a function's module.

The runner checks for the script that follows `python`, `sh`, `node` and other common interpreters. Once a command has
started, any exit but 0 is the job's own failure, even if the cause is another missing file.
