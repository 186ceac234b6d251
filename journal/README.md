# Journal

Each entry records one decision: the problem, the options, what was measured and what we guessed wrong. Entries describe
the code of their day, with its names and figures. The [manual](../README.md#documentation) describes today's.

Some entries depart from a *starting design* or a *model*. Those were a sketch of the protocol and a simulation of its
request counts, both made before any code and not kept here. Each entry says what it took from them. The *baseline* is
commit ffa1e7e, in which every writer swaps `head` itself, and release 0.1.0 is commit 1325c1f.

| Entry | Decides | Overturned since |
|---|---|---|
| **The log** | | |
| [One head](one-head.md) | Why one object orders everything | |
| [What `head` carries](head-contents.md) | Why the newest rounds are inside it | A poll no longer guesses: it is [exact](exact-polls.md). |
| [Sharing a machine](sharing-a-machine.md) | How a machine's checkouts follow the log once | |
| [The poll budget](poll-budget.md) | Who may poll how often | The census is now [exact](exact-polls.md#counting-the-machines). |
| [Bytes and the change](bytes-and-the-change.md) | How much a poll, a swap and a rewind move | A small rewind's round now [says so](costs-follow-the-answer.md#rewinds-and-imports). |
| [Costs that follow the answer](costs-follow-the-answer.md) | Compaction beside a combiner, paged and announced commits, transactions that share rounds, hefty puts, many watches, and slow links | |
| [Exact polls](exact-polls.md) | How `head` is laid out in format 2, and how machines are counted | |
| [Full links](full-links.md) | How a lagging follower fetches each byte once, and how a round is encoded | |
| [Lineages](lineages.md) | How histories and leases are told apart | |
| [The baseline](baseline.md) | What direct swaps can do | Its figures for combining predate the [bell](../docs/architecture.md#the-write-path). |
| [Combining](combining.md) | How a crowd of writers shares rounds | A writer no longer has to win a race to get a combiner, or wait for an opening every fourth round. It [rings the bell](summoning.md), and a combiner stands by. |
| [Summoning](summoning.md) | How far, large and slow writers get through | Near writers now [post too](two-machines.md), and names [hold posts](sealed-names.md). |
| [Two machines](two-machines.md) | Why all writers post, and how the writer and the poller are shaped | |
| [Answers](answers.md) | How a writer learns its verdict when its link cannot carry the log | |
| [Sealed names](sealed-names.md) | How requests and reads leave the combiner's chain | |
| [The CPU of a small commit](cpu-of-a-commit.md) | What was trimmed from a write, and what gets keep | |
| [Crowds](crowds.md) | How a burst begins without a collapse, how overload queues, and why each process posts for itself | |
| [A round's budget](round-budget.md) | How one write is kept from harming others | |
| [Abandoned writes](abandoned-writes.md) | How a caller's writes stay in order | |
| [Ten thousand checkouts](ten-thousand.md) | How a fleet paces its polls | |
| **Storage** | | |
| [The S3 client](s3-client.md) | Why it is our own | Keys in a credentials file no longer make `get` miss its target: see [start-up](start-up.md). Connections are now [kept longer](far-connections.md), and [more servers work](other-servers.md). |
| [A far client's connections](far-connections.md) | How long they are kept, and when one is left | |
| [Other settings, policies and servers](other-servers.md) | botocore's part, `--sse`, Ceph, SeaweedFS and 409 | |
| [Replicated sites](replicated-sites.md) | Why they are refused | Failing over to a replica now takes [`recover --to`](one-live-store.md). |
| [The local copy](local-copy.md) | The tail, runs and parts | A full disk and lost unsynced writes were later tested, [from outside](promise-check.md) and on [many machines](many-machines.md). |
| [Replay or restore](replay-or-restore.md) | How a checkout catches up | |
| **Upkeep** | | |
| [Collection](collection.md) | Who merges, snapshots and deletes | A collection that drops history now also [erases](erasure.md) it from `head` and checkouts. |
| [Resets](rewind-and-recovery.md) | Import, rewind and recovery as one operation | A combiner can starve a reset, so one that loses a race now asks for a turn. |
| [One live store](one-live-store.md) | Homes, backups and moves | |
| [The upgrade](upgrade.md) | How a live store changes its format | |
| [Import](import.md) | Parsing, sorting and resuming | Small and large are now told apart by [compressed size](costs-follow-the-answer.md#rewinds-and-imports). |
| [Erasure](erasure.md) | How a deleted value leaves every copy | |
| [Secrets](secrets.md) | What is masked, where, and how a job is erased | |
| [Reading the past](reading-the-past.md) | How old records are found, and what a revert may undo | |
| [False reads](false-reads.md) | What proves damage or absence, and how slow is told from dead | |
| [Old checkouts](old-checkouts.md) | What to do with a copy that history has passed | |
| **Leases and jobs** | | |
| [Leases](leases.md) | How to renew, and who watches | Watchers now [hold back after an outage](renewals.md#outages-that-are-nobodys-own-work). |
| [Renewals](renewals.md) | Why they have a thread | |
| [Containing processes](containing-processes.md) | How a command is frozen or killed on time | |
| [Idle runners](idle-runners.md) | How runners avoid racing for a job | A job whose lease runs out is now [frozen](jobs-through-an-outage.md), not handed back. In a backlog, the commit that ends a job does claim the next. |
| [Jobs through an outage](jobs-through-an-outage.md) | Why an outage reruns nothing | |
| [Jobs at scale](jobs-at-scale.md) | How a completion carries the next claim, and what a job costs the fleet | |
| [Schedules](schedules.md) | Whose schedule and whose clock count | Only `apply` [starts one](steering.md). |
| [Who steers the fleet](steering.md) | What a runner's files may change, and a runner whose code is replaced | |
| [Jobs that wait for jobs](pipelines.md) | Dependencies, limits, the table of states, the roll call and logs | |
| [On call](on-call.md) | How a lease is broken, hung work shows, and places in line are cleared | |
| **The code** | | |
| [Start-up](start-up.md) | What a command imports, and how it gets keys and connections | The central table of options is [gone](reshaping.md#the-command-line), and the package now loads on first use. |
| [The hand-off](hand-off.md) | How an open process runs a script's commands, and nothing lands twice | |
| [The code review](code-review.md) | What a second reader found | A large commit no longer costs a lease: see [renewals](renewals.md). |
| [Reshaping](reshaping.md) | How the packages were cut, and the old names | |
| **Testing** | | |
| [The test store](test-store.md) | How it stays fast and right | |
| [Promises and their tests](promises-and-tests.md) | Why each holds, and which failures of other systems are retold | |
| [The simulation](simulation.md) | How faults are searched and judged | |
| [Chaos runs](chaos.md) | What real processes add | |
| [The check from outside](promise-check.md) | What the manual alone promises | Decimals are now exact, repeated JSON fields are refused, and a transaction's timeout covers its wait for a turn. |
| [Mutation](mutation.md) | Which guards no test holds | The two state machines themselves are not mutated. |
| [The benchmark harness](benchmark-harness.md) | How 2,000 checkouts are measured | Peaks now come at random times. |
| [The reference fleet](reference-fleet.md) | Which sites and machines the benchmarks imitate | |
| [Honest benchmarks](honest-benchmarks.md) | When a commit counts as visible, and how floors are modelled | |
| [Many machines](many-machines.md) | What limits each workload | |

## Bugs

Each has an entry: who found it, how it showed, its cause, any fix, and its test. The open ones are the README's
[known issues](../README.md#known-issues).

| Id | Bug | State |
|---|---|---|
| [loss-42](bug-loss-42-hole-in-the-trail.md) | after false 404s, `gc` left a hole in the trail | fixed |
| [loss-50](bug-loss-50-lost-head.md) | lost head | open |
| [loss-51](bug-loss-51-stale-swap-on-minio.md) | stale swap on MinIO | open |
| [loss-56](bug-loss-56-two-collections.md) | two collections at once left less history than either was to keep | fixed |
| [loss-58](bug-loss-58-two-dates-ahead.md) | two dates ahead | open |
| [loss-59](bug-loss-59-replication-turned-on.md) | replication turned on | open |
| [loss-60](bug-loss-60-cloned-server.md) | cloned server | open |
| [job-12](bug-job-12-date-behind-prunes.md) | date behind prunes | open |
| [job-13](bug-job-13-deleted-heartbeat.md) | deleted heartbeat | open |
| [job-21](bug-job-21-retry-since.md) | retry since | open |
| [job-22](bug-job-22-retry-drops-delay.md) | retry drops delay | open |
| [job-23](bug-job-23-order-under-a-limit.md) | order under a limit | open |
| [job-25](bug-job-25-paused-queue-returning-runner.md) | paused queue returning runner | open |
| [job-26](bug-job-26-paused-schedule-reapplied.md) | paused schedule reapplied | open |
| [job-27](bug-job-27-change-of-timezone.md) | change of timezone | open |
| [job-28](bug-job-28-wrong-date-starts-early.md) | wrong date starts early | open |
| [job-34](bug-job-34-ctrl-c-under-lock.md) | Ctrl-C under lock | open |
| [job-35](bug-job-35-released-jobs-priority.md) | released jobs priority | open |
| [job-36](bug-job-36-delay-cut-short.md) | delay cut short | open |
| [leak-08](bug-leak-08-deleted-during-an-import.md) | a value deleted during a large import outlived its erasure | fixed |
| [leak-09](bug-leak-09-post-beside-a-crowd.md) | beside a crowd of writers, an erased value stayed in its post | fixed |
| [leak-10](bug-leak-10-oldest-segment-not-cut.md) | after false 404s, an erased value stayed in a segment | fixed |
| [leak-11](bug-leak-11-erasure-in-the-checkout.md) | erasure in the checkout | open |
| [leak-13](bug-leak-13-forwarding-address.md) | forwarding address | open |
| [leak-14](bug-leak-14-refused-recovery.md) | refused recovery | open |
| [leak-16](bug-leak-16-keys-in-the-workspace.md) | keys in the workspace | open |
| [leak-17](bug-leak-17-proxy-password.md) | proxy password | open |
| [hang-08](bug-hang-08-move-back-on-ceph.md) | move back on Ceph | open |
| [hang-16](bug-hang-16-traced-job.md) | traced job | open |
| [hang-17](bug-hang-17-blocked-event-loop.md) | blocked event loop | open |
| [hang-19](bug-hang-19-keys-after-access-denied.md) | keys after access denied | open |
| [hang-27](bug-hang-27-until-idle-after-a-rewind.md) | until idle after a rewind | open |
| [hang-28](bug-hang-28-root-in-a-services-checkout.md) | root in a checkout | fixed |
| [hang-30](bug-hang-30-timeouts-overrun.md) | timeouts overrun | open |
| [other-01](bug-other-01-starved-transactions.md) | starved transactions | open |
| [other-02](bug-other-02-gathered-large-commits.md) | gathered large commits | open |
| [other-04](bug-other-04-after-running-shards.md) | after running shards | open |
| [other-06](bug-other-06-takeover-after-a-host-dies.md) | takeover after a host dies | open |
| [other-07](bug-other-07-conflict-before-the-timeout.md) | conflict before the timeout | open |
| [other-09](bug-other-09-resolver-fails.md) | resolver fails | open |
| [other-10](bug-other-10-stale-keys-for-renewals.md) | stale keys for renewals | open |
| [other-12](bug-other-12-behind-after-recover.md) | behind after recover | open |
| [other-17](bug-other-17-no-snapshot-from-short-commands.md) | no snapshot from short commands | open |
| [other-19](bug-other-19-polling-goes-on.md) | polling without follow | fixed |
| [other-22](bug-other-22-profile-with-environment-source.md) | profile with environment source | open |
| [other-23](bug-other-23-expired-keys-reported-late.md) | expired keys reported late | open |
| [other-25](bug-other-25-new-traits.md) | new traits | open |
| [other-26](bug-other-26-doctor-and-folders.md) | doctor and folders | open |
| [other-27](bug-other-27-long-runner-name.md) | long runner name | open |
| [other-28](bug-other-28-long-fraction.md) | long fraction | open |
| [extra-01](bug-extra-01-minio-stalling-disk.md) | MinIO stalling disk | open |
| [extra-02](bug-extra-02-copy-cancels-a-write.md) | copy cancels a write | open |
| [extra-03](bug-extra-03-overfull-link.md) | overfull link | open |
| [refused-01](bug-refused-01-crowd-not-struck.md) | the crowd's promise check failed in CI | fixed |
| [refused-02](bug-refused-02-late-ring.md) | on SeaweedFS, `inbox/bell` is left after an erasure | open |
