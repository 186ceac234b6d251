# Journal

Each entry records one decision: the problem, the options, what was measured and what we guessed wrong. Entries describe
the code of their day, with its names and figures. The [manual](../README.md#documentation) describes today's.
Each bug has a short entry of its own, in [bugs/](bugs/README.md).

Some entries depart from a *starting design* or a *model*. Those were a sketch of the protocol and a simulation of its
request counts, both made before any code and not kept here. Each entry says what it took from them. The *baseline* is
commit ffa1e7e, in which every writer swaps `head` itself, and release 0.1.0 is commit 1325c1f.

| Entry | Decides | Overturned since |
|---|---|---|
| **The log** | | |
| [One head](one-head.md) | Why one object orders everything | |
| [What `head` carries](head-contents.md) | Why the newest rounds are inside it | A poll no longer guesses: it is [exact](exact-polls.md). |
| [Sharing a machine](sharing-a-machine.md) | How a machine's checkouts follow the log once | Runs are now [linked, with the parts](one-copy-on-a-machine.md). |
| [The poll budget](poll-budget.md) | Who may poll how often | The census is now [exact](exact-polls.md#counting-the-machines). |
| [Bytes and the change](bytes-and-the-change.md) | How much a poll, a swap and a rewind move | A small rewind's round now [says so](costs-follow-the-answer.md#rewinds-and-imports). |
| [Costs that follow the answer](costs-follow-the-answer.md) | Compaction beside a combiner, paged and announced commits, transactions that share rounds, hefty puts, many watches, and slow links | |
| [Exact polls](exact-polls.md) | How `head` is laid out in format 2, and how machines are counted | |
| [What a wake costs](cost-of-a-wake.md) | How a poll and a neighbour's news were made cheaper | |
| [Fewer advances](fewer-advances.md) | Where a fleet's CPU goes, how a full host paces itself, and why large rounds have a filter | |
| [Failing polls](failing-polls.md) | How a follower tells overload from scattered failures | |
| [Full links](full-links.md) | How a lagging follower fetches each byte once, and how a round is encoded | A late reply is [now completed](kept-runs.md). |
| [Lineages](lineages.md) | How histories and leases are told apart | |
| [The baseline](baseline.md) | What direct swaps can do | Its figures for combining predate the [bell](../docs/architecture.md#the-write-path). |
| [Combining](combining.md) | How a crowd of writers shares rounds | A writer no longer has to win a race to get a combiner, or wait for an opening every fourth round. It [rings the bell](summoning.md), and a combiner stands by. |
| [Summoning](summoning.md) | How far, large and slow writers get through | Near writers now [post too](two-machines.md), and names [hold posts](sealed-names.md). |
| [Two machines](two-machines.md) | Why all writers post, and how the writer and the poller are shaped | |
| [Answers](answers.md) | How a writer learns its verdict when its link cannot carry the log | |
| [Sealed names](sealed-names.md) | How requests and reads leave the combiner's chain | |
| [The CPU of a small commit](cpu-of-a-commit.md) | What was trimmed from a write, and what gets keep | |
| [Crowds](crowds.md) | How a burst begins without a collapse, how overload queues, and why each process posts for itself | A large crowd now [shares its posts](shared-posts-and-a-deputy.md). |
| [Shared posts and a deputy](shared-posts-and-a-deputy.md) | When posts are deleted, when a machine shares one, and how a crowd outlives its combiner | |
| [Confirming once](confirming-once.md) | How a machine shares the check of a spare, and what a throttled check does | |
| [Asking ahead](asking-ahead.md) | Why a spare and the anchor may be read before their round is seen, when the next round serves instead, and what a mirror costs a full link | |
| [Where the time goes](where-the-time-goes.md) | The main job at full size on separate machines: each phase, the limit, the tail, and what binds | |
| [A crowd on a full host](a-crowd-on-a-full-host.md) | Where 2,000 processes spend their CPU, and why a burst's first seconds were wasted | |
| [More writes than the log takes](overload.md) | Why an open loop lost half its rate, and which writes are refused at once | |
| [Where a crowd's time goes](a-crowds-cycle.md) | What binds 1,400 writers on separate machines, why a carrier looks more often, and what gained too little | |
| [A round's budget](round-budget.md) | How one write is kept from harming others | Large commits now [share rounds](large-commits.md). |
| [Large commits](large-commits.md) | How they share a round, and how a long turn is renewed | |
| [What the judge checks](what-the-judge-checks.md) | How a commit relies on a job or an endpoint, and what becomes of an unknown term | |
| [Abandoned writes](abandoned-writes.md) | How a caller's writes stay in order | |
| [Stopped loops](stopped-loops.md) | Why a later write finishes an earlier one, and why there is no engine thread | |
| [Write handles](write-handles.md) | How a program learns what became of an interrupted write | |
| [Settling once](settling-once.md) | How thousands of abandoned writes share one pass over the log | |
| [Ten thousand checkouts](ten-thousand.md) | How a fleet paces its polls | |
| [A model that throttles](a-model-that-throttles.md) | How the scale model meets the read limit, the census and teams, and what 0.4.0 does in it | |
| [A fleet at the read limit](a-fleet-at-the-read-limit.md) | Why trouble no longer adds reads, and how often fleets of each size poll | Its pause of 2.5 s is [now graded](storms.md). |
| [Storms](storms.md) | Who insists and who gives way when thousands start, leave or wake, and how jobs pass killed runners | Its first pauses are [now shorter](six-hundred-starts.md). |
| [Six hundred starts](six-hundred-starts.md) | How long a refused starter pauses, and which of a join's requests and bytes could go | |
| [One pace for a fleet](one-pace-for-a-fleet.md) | Why the combiner sets a large fleet's slowdown, and where its reads and its bill go | |
| [A large fleet's peak](a-large-fleets-peak.md) | How polls, answers and sections behave in a peak and after it, and when the combiner dies in one | |
| [A mirror](mirror.md) | Why S3 Express holds only a copy, how that is trusted, and the lane that was passed over | |
| [Tuning the mirror](mirror-tuning.md) | Where its slowest commits spend their time, and the pace of a crowd that uses it | |
| [Waiting for spares](waiting-for-spares.md) | When a write is saved, where that setting lives, and how a recovery meets late spares | Writers [no longer look later](posted-writes-on-minio.md). |
| [Held recoveries](held-recoveries.md) | How a recovery keeps a write that is saved while its swap is held up | |
| [Showing only saved rounds](showing-only-saved-rounds.md) | Why readers wait for spares too, except on Amazon S3, and what that costs | Writers [read the anchor less often](posted-writes-on-minio.md). |
| **Storage** | | |
| [The S3 client](s3-client.md) | Why it is our own | Keys in a credentials file no longer make `get` miss its target: see [start-up](start-up.md). Connections are now [kept longer](far-connections.md), and [more servers work](other-servers.md). |
| [A far client's connections](far-connections.md) | How long they are kept, and when one is left | |
| [Other settings, policies and servers](other-servers.md) | botocore's part, `--sse`, Ceph, SeaweedFS and 409 | |
| [Replicated sites](replicated-sites.md) | Why they are refused | Failing over to a replica now takes [`recover --to`](one-live-store.md). |
| [The local copy](local-copy.md) | The tail, runs and parts | A full disk and lost unsynced writes were later tested, [from outside](promise-check.md) and on [many machines](many-machines.md). |
| [Replay or restore](replay-or-restore.md) | How a checkout catches up | It may now go by [layers](layers-in-a-checkout.md#catching-up). |
| [Passing a claim](passing-a-claim.md) | How a copy moves on with no lock, and yet drops nothing that its checkout has shown or saved | |
| [Layers in a checkout](layers-in-a-checkout.md) | How reads, catch-ups, rewinds and imports use layers | |
| [One copy on a machine](one-copy-on-a-machine.md) | How checkouts share what they sort and fold | |
| **Upkeep** | | |
| [Records on demand](records-on-demand.md) | What such a copy holds, and why a miss cannot pass for an absence | Kept changes are [now sorted locally](kept-runs.md). |
| [Collection](collection.md) | Who merges, snapshots and deletes | A collection that drops history now also [erases](erasure.md) it from `head` and checkouts. Most snapshots are now [layers](layered-snapshots.md). |
| [Upkeep after a command](upkeep-after-a-command.md) | How a store that only short commands use gets its snapshots | |
| [Layered snapshots](layered-snapshots.md) | Why history begins only at a base, how layers are merged, and what else format 3 changes | |
| [Large stores](large-stores.md) | What format 3 costs at 3 GB and beside SlateDB, and how many connections a join uses | |
| [Resets](rewind-and-recovery.md) | Import, rewind and recovery as one operation | A combiner can starve a reset, so one that loses a race now asks for a turn. Most are now [layers](layers-in-a-checkout.md#rewinds-and-imports). |
| [One live store](one-live-store.md) | Homes, backups and moves | A list of [endpoints](endpoints.md) has replaced the anchor's date. |
| [Origins](origins.md) | What a lineage states for a later recovery, and why recovery is no pure plan | Records are [no longer compared](rules-of-recovery.md). |
| [Endpoints](endpoints.md) | How a clone is told from another name for the server | |
| [The upgrade](upgrade.md) | How a live store changes its format | |
| [Import](import.md) | Parsing, sorting and resuming | Small and large are now told apart by [compressed size](costs-follow-the-answer.md#rewinds-and-imports). |
| [Filters, totals and tables](questions.md) | How a pass is shared among processes, and what a table loses | |
| [Everyday operations](everyday-operations.md) | Stored JSON through `serve`, floats in tables, counts from parts; why not pyarrow's reader | Tables, indexed filters and the start were [made quicker](bare-commands-and-typed-tables.md). |
| [Bare commands and typed tables](bare-commands-and-typed-tables.md) | `get` and `put` without a database, types checked by the decoder, an index's candidates, and why `tasks` misses | |
| [Indexes](indexes.md) | Why an index is a sidecar of each table | |
| [Erasure](erasure.md) | How a deleted value leaves every copy | |
| [Secrets](secrets.md) | What is masked, where, and how a job is erased | |
| [Reading the past](reading-the-past.md) | How old records are found, and what a revert may undo | |
| [False reads](false-reads.md) | What proves damage or absence, and how slow is told from dead | |
| [Old checkouts](old-checkouts.md) | What to do with a copy that history has passed | |
| [Expiry](expiry.md) | How old a record is, and who deletes it | Except at Amazon, ages are [counted](counted-ages.md) too. |
| [Files](files.md) | Where a file's bytes lie, and why collection cannot delete a saved one | |
| [Counted ages](counted-ages.md) | When two dates are not enough to delete by | |
| **Leases and jobs** | | |
| [Leases](leases.md) | How to renew, and who watches | Watchers now [hold back after an outage](renewals.md#outages-that-are-nobodys-own-work), and leases [share heartbeats](shared-heartbeats.md). |
| [Failing safe](failing-safe.md) | Which leases a write is under when nothing has labelled it | A loss can [no longer be forgotten](losses-are-never-forgotten.md). |
| [A loss is never forgotten](losses-are-never-forgotten.md) | Why `forget_lost_leases` went, how the log settles an unanswered release, and what the search for leases costs | |
| [Renewals](renewals.md) | Why they have a thread | A runner's now have [a process](renewer.md). |
| [The renewer](renewer.md) | Why one process renews a runner's leases. It replaces the stand-in of the bugs standin, wraps, shift and relief. | |
| [Admission](admission.md) | Why a runner that is short of CPU takes fewer jobs | It takes them all, and they [share a heartbeat](shared-heartbeats.md). |
| [Priority](priority.md) | Why a crowded runner's commands yield to its renewals | They need not, since they [share a heartbeat](shared-heartbeats.md). |
| [Shared heartbeats](shared-heartbeats.md) | How one heartbeat serves many leases | |
| [Containing processes](containing-processes.md) | How a command is frozen or killed on time | |
| [Idle runners](idle-runners.md) | How runners avoid racing for a job | A job whose lease runs out is now [frozen](jobs-through-an-outage.md), not handed back. In a backlog, the commit that ends a job does claim the next. |
| [Jobs through an outage](jobs-through-an-outage.md) | Why an outage reruns nothing | |
| [Writes after a lapse](writes-after-a-lapse.md) | How a job writes while it blocks the loop that would regain its lease | |
| [Jobs at scale](jobs-at-scale.md) | How a completion carries the next claim, and what a job costs the fleet | |
| [Schedules](schedules.md) | Whose schedule and whose clock count | Only `apply` [starts one](steering.md). Delays [go by both dates](delays-between-two-dates.md). |
| [Delays between two dates](delays-between-two-dates.md) | When a delay begins and ends, if a date is wrong | |
| [Who steers the fleet](steering.md) | What a runner's files may change, and a runner whose code is replaced | |
| [Jobs that wait for jobs](pipelines.md) | Dependencies, limits, the table of states, the roll call and logs | |
| [On call](on-call.md) | How a lease is broken, hung work shows, and places in line are cleared | |
| **The code** | | |
| [Start-up](start-up.md) | What a command imports, and how it gets keys and connections | The central table of options is [gone](reshaping.md#the-command-line), and the package now loads on first use. |
| [The hand-off](hand-off.md) | How an open process runs a script's commands, and nothing lands twice | A caller with a `credential_process` [can now be served](shell-jobs.md). |
| [Serving other languages](serve.md) | The order of a client's calls, its leases, and what a read costs | |
| [Cold starts](cold-starts.md) | The requests and imports of a runner on an empty disk, and what it leaves to others | |
| [Shell jobs](shell-jobs.md) | Overlapping a write's read, and handing off with keys from a program | |
| [The code review](code-review.md) | What a second reader found | A large commit no longer costs a lease: see [renewals](renewals.md). |
| [Reshaping](reshaping.md) | How the packages were cut, and the old names | |
| **Testing** | | |
| [The test store](test-store.md) | How it stays fast and right | |
| [Directory buckets and versions](express-in-the-test-store.md) | How the test store imitates S3 Express One Zone, and what is assumed | |
| [The Express client](express-client.md) | Sessions that cost a request nothing, and never pass for an answer about an object | |
| [Promises and their tests](promises-and-tests.md) | Why each holds, and which failures of other systems are retold | |
| [The simulation](simulation.md) | How faults are searched and judged | |
| [Chaos runs](chaos.md) | What real processes add | |
| [The check from outside](promise-check.md) | What the manual alone promises | Decimals are now exact, repeated JSON fields are refused, and a transaction's timeout covers its wait for a turn. |
| [The check of 0.5.0](promise-check-0.5.0.md) | Narrow checkouts, rules, files and pipelines, judged from outside under faults | |
| [A newcomer's check](a-newcomer.md) | Where the manual and the page misled someone who had read nothing else | |
| [Loosened tests](loosened-tests.md) | Which changes to failing tests were justified | |
| [Leads](leads.md) | What became of the bugs that were only suspected | |
| [Mutation](mutation.md) | Which guards no test holds | The two state machines themselves are not mutated. |
| [The benchmark harness](benchmark-harness.md) | How 2,000 checkouts are measured | Peaks now come at random times. |
| [The reference fleet](reference-fleet.md) | Which sites and machines the benchmarks imitate | |
| [Honest benchmarks](honest-benchmarks.md) | When a commit counts as visible, and how floors are modelled | |
| [Benchmarks for scale](benchmarks-for-scale.md) | How a store is aged and 10,000 checkouts are modelled, and what binds them | |
| [The large fleet](large-fleet.md) | What fills laptops' links, and which targets are missed | Its figures, by [kept runs](kept-runs.md). |
| [Kept runs](kept-runs.md) | How a laptop moves to a newer snapshot without downloading it, and what else was cut from its link | It now [passes a base, and erases, without a download](waking.md). |
| [A manifest in pieces](manifests-in-pieces.md) | Why long lists are ranges of the manifest, and not objects | |
| [Waking](waking.md) | How a laptop passes a new base, proves its place and erases, and why layers have a lease | |
| [Many machines](many-machines.md) | What limits each workload | |
| [Format 3 on separate machines](format-3-on-separate-machines.md) | The reference fleet, 10,000 checkouts and faults at the peak | |
| [The cost of the fixes](cost-of-the-fixes.md) | What the bug fixes of 0.2.0 to 0.3.0 did to speed and the bill | |
| [Figures of releases up to 0.3.0](older-figures.md) | Larger fleets, bursts, jobs and cold starts, before writes waited for spares | |
| [Format 3 on one host](format-3-on-one-host.md) | What the work on the main job gained and lost at full size | The everyday tail is [short again](the-everyday-tail.md), and crowds are [quicker](fewer-advances.md). |
| [The everyday tail on one host](the-everyday-tail.md) | Where a peak's time goes on a full host, and what shortened it | |
| [Posted writes on MinIO](posted-writes-on-minio.md) | Why they had slowed, and what the check of spares still costs | |
| [Uploads from a busy loop](uploads-from-a-busy-loop.md) | Why a large `head` left slowly on a real link | |
| **The fixes of 0.4.0** | | |
| [One rule for whether a job's code may be running](code-that-may-run.md) | One rule for whether a job's code may still be running | |
| [Figures of 0.3.0 on separate machines](figures-of-0.3.0.md) | What is known of runs whose account was lost | |
| [The figures of 0.5.0](figures-of-0.5.0.md) | Every run: the first version, the peers, a schema and a large store | |
| [Leaving a block when a signal's handler raises](leaving-a-block.md) | How a lease's block ends under a signal | |
| [One line of writes](one-line-of-writes.md) | How overlapping writes keep their order and still share rounds | |
| [One lineage for each call](one-lineage-for-each-call.md) | Why no call passes a rewind | |
| [What a recovery may do without proof](recovery-waivers.md) | What each flag and prompt of a recovery agrees to | |
| [Second passes](second-passes.md) | How an erasure outlives the process that made it | |
| [Keeping a dead client's writes in order](served-writes.md) | What becomes of a dead client's writes | |
| [Testing the fixes of 0.4.0](testing-0.4.0.md) | What the fixes cost, and what their testing left open | |
| [Throw-away runners](throw-away-runners.md) | What a brief runner finishes before it exits | |
| [Waiting for spares by default](waiting-by-default.md) | Why every store waits for spares | |
| [Chains of disasters](chains-of-disasters.md) | How recoveries are tested one after another, and what that found | |
| [Used places](used-places.md) | Why a recovery needs an empty prefix | |
| [Unattended commands](unattended-commands.md) | What `backup` and `apply` no longer destroy | |
| [Converting values](converting-values.md) | When an import, an export or a typed read refuses a value | |
| [Format 4](format-4.md) | What the upgrade mends, and how a store lists its features | |
| [Finished jobs](finished-jobs.md) | How a job whose end is unsaved waits for its runner | |
| [The rules of recovery](rules-of-recovery.md) | What a recovery takes for proof, and when it counts | |
| [What a call holds, and what it costs](cost-of-a-call.md) | One object for a commit, its timeout, and what each cut of its CPU gained | |
| [Retiring a place](retiring-a-place.md) | How a failover differs from a rehearsal, and how its old place is closed | |
| [Broken runners](broken-runners.md) | Where a retry goes, and when a machine stands aside | |
| [Hooks and groups](hooks-and-groups.md) | How a failure is announced once, and a newer run replaces an older | |
| [Triggers](triggers.md) | How a change starts one job, with no process that lasts | |
| [The page](the-page.md) | One list of what is wrong, and how a million jobs are counted for each refresh | |
| [Conditions in the round](conditions-in-the-round.md) | How a patch takes conditions and edits lists, and what that may cost | |
| [Rules in the log](rules-in-the-log.md) | How schemas, freezes and a job's `writes` hold on every path, and what a validator may cost a round | |
| [Reverting an author](reverting-an-author.md) | How many commits are undone at once, field by field | |
| [Following sections](narrow-checkouts.md) | How a laptop follows only its channel, and why its copy never holds a thin round | |
| [A narrow laptop's requests, gaps and mirror](channels-to-the-end.md) | What kept laptops wide, and which of the large fleet's aims channels miss | |
| [Writing sections](sections.md) | The bytes of a channel's section, when `head` has them, and who downloads them | |
| [A bare `join`](a-bare-join.md) | What a cloned `bucketlog.toml` may decide, and what happens when it and a checkout disagree | |
| [The Node package](the-node-package.md) | How the client is typed, installed and kept in step with `serve` | |
