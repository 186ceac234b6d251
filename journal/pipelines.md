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
its permit, and the chore admits a batch. A `lost` job's runner may come back, and must then still have its permit. The
planted bug that omits this check is caught within a dozen seeds.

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
