# Bugs

Each has an entry: who found it, how it showed, its cause, any fix, and its test. The open ones are the
[known issues](../../docs/known-issues.md).

Before you change a mechanism, read the bugs that it has had. Each bug is listed once, so look under the neighbouring mechanisms too.
Add a new bug at the end of its mechanism's table.

| Mechanism | Its code, under `src/bucketlog/` |
|---|---|
| [The order of a caller's writes](#the-order-of-a-callers-writes) | `writer/call/`, `writer/caller_order.py` |
| [Writes whose outcome is unknown](#writes-whose-outcome-is-unknown) | `writer/settling.py`, `writer/call/`, `protocol/write_state.py` |
| [The combiner, the inbox and fairness](#the-combiner-the-inbox-and-fairness) | `writer/policy/`, `writer/inbox/`, `writer/round/` |
| [Polling and catching up](#polling-and-catching-up) | `replica/`, `stored_log/` |
| [Spares](#spares) | `replica/confirmation.py`, `stored_log/` |
| [A checkout's own writes, and noticing a rollback](#a-checkouts-own-writes-and-noticing-a-rollback) | `checkout/`, `local/owed.py`, `replica/` |
| [The local copy, its folder and the machine's cache](#the-local-copy-its-folder-and-the-machines-cache) | `local/`, `checkout/` |
| [Checkouts on demand](#checkouts-on-demand) | `replica/fetcher.py`, `replica/on_demand.py`, `local/holding.py` |
| [Narrow checkouts](#narrow-checkouts) | `replica/narrow.py`, `local/thin.py` |
| [The mirror](#the-mirror) | `replica/mirror/`, `maintenance/mirror.py` |
| [Credentials, profiles and encryption](#credentials-profiles-and-encryption) | `bucket/credentials/`, `bucket/traits.py` |
| [Requests, slow links and servers' quirks](#requests-slow-links-and-servers-quirks) | `bucket/` |
| [Fencing](#fencing) | `leases/fencing/` |
| [Taking, renewing and releasing leases](#taking-renewing-and-releasing-leases) | `leases/` |
| [The renewer, and runners that block](#the-renewer-and-runners-that-block) | `supervisor/renewer/`, `leases/holding/` |
| [Commands under a lease](#commands-under-a-lease) | `supervisor/` |
| [Jobs' order, dependencies and limits](#jobs-order-dependencies-and-limits) | `jobs/ledger/` |
| [Schedules and triggers](#schedules-and-triggers) | `jobs/schedules/`, `jobs/triggers/`, `jobs/cron.py` |
| [Jobs' output and secrets](#jobs-output-and-secrets) | `jobs/output/` |
| [Running a job, and its verdict](#running-a-job-and-its-verdict) | `jobs/runner/` |
| [Runners' claims, clocks and outages](#runners-claims-clocks-and-outages) | `jobs/runner/`, `job_clock.py` |
| [Erasure](#erasure) | `maintenance/`, `recovery/erased.py` |
| [Snapshots, collection and expiry](#snapshots-collection-and-expiry) | `maintenance/`, `snapshots/` |
| [History, feeds, reverts and rewinds](#history-feeds-reverts-and-rewinds) | `history/`, `resets/` |
| [Backups and moves](#backups-and-moves) | `copies/`, `places/` |
| [Recovery at another place](#recovery-at-another-place) | `recovery/succession.py`, `recovery/targets.py` |
| [Recovery: which commits are kept](#recovery-which-commits-are-kept) | `recovery/` |
| [Older releases and `upgrade`](#older-releases-and-upgrade) | `protocol/features.py`, `maintenance/` |
| [Files](#files) | `files/` |
| [Import and export](#import-and-export) | `transfer/` |
| [Values, typed reads and queries](#values-typed-reads-and-queries) | `api/`, `queries/` |
| [Opening, closing, threads, signals and forks](#opening-closing-threads-signals-and-forks) | `api/`, `threads.py`, `interpreter.py` |
| [Commands, `serve` and the Node client](#commands-serve-and-the-node-client) | `cli/`, `handoff/`, `clients/node/` |
| [The tests and the lab](#the-tests-and-the-lab) | `tests/`, `src/bucketlog_lab/` |

## The order of a caller's writes

| Id | Bug | State |
|---|---|---|
| [loss-01](loss-01-cancel-then-write.md) | a cancelled write lands on top of the write that follows the cancel | fixed |
| [loss-02](loss-02-signal-handlers-write.md) | an interrupted write lands on top of its signal handler's write | fixed |
| [loss-04](loss-04-undo-finds-nothing-to-do.md) | an unknown write lands after its undo has found nothing to do | fixed |
| [loss-05](loss-05-doubt-on-a-full-disk.md) | a write abandoned on a full disk lands on top of the next | fixed |
| [loss-49](loss-49-doubt-outlives-history.md) | a write in doubt lands late once its history is dropped | fixed |
| [wrong-05](wrong-05-ctrl-c-under-asyncio-run.md) | after Ctrl-C under asyncio.run, write_ids calls a saved write unwritten | fixed |
| [wrong-06](wrong-06-timeout-around-several-writes.md) | a timeout around gather or a TaskGroup does not name all of its writes | fixed |
| [wrong-07](wrong-07-interrupted-in-a-jobs-outage.md) | a write that is interrupted while its job sits out an outage is not named | fixed |
| [wrong-21](wrong-21-large-commit-passes-a-rewind.md) | a large commit lands in a store that was rewound under it | fixed |
| [other-08](other-08-rewind-ends-a-transaction.md) | a rewind ends a contended transaction at once | fixed |
| [clients-07](clients-07-prefix-steps-pass-a-rewind.md) | a prefix delete in steps went on through a rewind | fixed |
| [extra-02](extra-02-copy-cancels-a-write.md) | a copy of a checkout cancels the original's write | fixed |
| [fences-06](fences-06-write-ids-as-a-task-ends.md) | `write_ids` is empty although a task has saved its write | fixed |
| [fences-07](fences-07-signal-handler-and-async-write.md) | an interrupted async write lands on its signal handler's write | fixed |
| [dates-02](dates-02-write-ids-under-nested-helpers.md) | `write_ids` misses a write that was saved under two of asyncio's helpers | fixed |
| [dates-04](dates-04-blocking-writes-starve-an-async-write.md) | blocking writes in a coroutine starve an async write | fixed |
| [dates-05](dates-05-failed-look-at-sending.md) | a failed look at `sending/` lets a killed put land on the next | fixed |
| [dates-07](dates-07-ctrl-c-under-run-until-complete.md) | a write that Ctrl-C left on a stopped loop lands on the next | fixed |
| [third-01](third-01-async-write-starves-in-spells.md) | blocking writes between a loop's spells starve an async write | fixed |
| [third-04](third-04-cancel-then-blocking-write.md) | a cancelled async put lands on its canceller's blocking put | fixed |
| [third-05](third-05-blocking-call-changes-locals.md) | a blocking call changes its callers' `locals()` | fixed |
| [tally-03](tally-03-lease-grant-named-as-the-write.md) | `write_ids` names a lease's grant as the caller's write | fixed |
| [owed-04](owed-04-blocking-write-fails-async-import.md) | a blocking write from a coroutine makes an async import or rewind fail | fixed |
| [owed-05](owed-05-grant-named-under-run-until-complete.md) | under `run_until_complete`, `write_ids` names a lease's grant | fixed |
| [scribe-06](scribe-06-write-ids-empty-for-unfinished.md) | `write_ids` is empty for an `Unfinished` | fixed |
| [twice-02](twice-02-interrupted-rewind-undoes-later-write.md) | a rewind or import that Ctrl-C left on a loop undoes a later write | fixed |
| [twice-05](twice-05-interrupted-put-lands-after-later-write.md) | a put that Ctrl-C left on a loop lands after a later write | fixed |
| [loops-01](loops-01-overtaken-transaction-lands-on-top.md) | a transaction that a write had overtaken is finished by the next one | fixed |
| [loops-02](loops-02-two-loops-swap-their-writes.md) | the writes of one thread's two stopped loops land in the wrong order | fixed |
| [loops-03](loops-03-endless-call-fails-later-writes.md) | a call that never ends fails every later write on its loop | fixed |
| [loops-04](loops-04-handlers-write-is-named.md) | `write_ids` names the write of a signal handler as the interrupted call's | fixed |
| [loops-05](loops-05-write-waits-for-a-broken-lease.md) | a write waits two minutes for a stopped loop to release a broken lease | fixed |
| [loops-06](loops-06-stepped-loop-shares-no-rounds.md) | the writes of a loop that is run a turn at a time share no rounds | fixed |
| [loops-07](loops-07-second-endless-call.md) | a call that never ends is not withdrawn if an older one is still listed | fixed |
| [loops-08](loops-08-nest-asyncio.md) | under `nest_asyncio` an interrupted rewind lands after a later write | fixed |
| [loops-10](loops-10-handler-waits-for-the-thread-pool.md) | a signal handler's write hangs if its loop was starting a thread | fixed |
| [keel-05](keel-05-revert-passes-a-rewind.md) | a revert that a rewind overtakes writes over the rewound records | fixed |
| [keel-06](keel-06-write-passes-a-recovery.md) | an open database's write passes a recovery | fixed |
| [loss-70](loss-70-prefix-delete-passes-a-rewind.md) | a prefix's deletion passes a rewind, and deletes what that put back | fixed |
| [reef-03](reef-03-a-throttled-call-passes-a-rewind.md) | a throttled `delete_prefix` deletes what a rewind put back | fixed |
| [reef-05](reef-05-nested-gatherings-name-no-writes.md) | `write_ids` misses the saved writes of a nested `gather` or `TaskGroup` | fixed |
| [rows-03](rows-03-power-cut-loses-a-writes-note.md) | a power cut can lose a write's note, and so its order | fixed |
| [wrong-39](wrong-39-second-interruption-hides-a-write.md) | a second interruption hides the write that the first one named | fixed |
| [wrong-40](wrong-40-failed-gather-names-no-write.md) | a `gather` that ends with one child's error names none of the others' writes | fixed |
| [wrong-41](wrong-41-open-database-passes-a-rewind.md) | an open database's write passes a rewind | fixed |
| [wrong-42](wrong-42-jobs-write-passes-a-rewind.md) | a job's write that waits out an outage passes a rewind | fixed |
| [wrong-60](wrong-60-write-ids-names-sixteen.md) | `write_ids` names only 16 of a call's saved writes | fixed |
| [ci-08](ci-08-sleeping-call-passes-a-rewind.md) | a call passes a rewind that came while its machine slept | fixed |
| [cove-05](cove-05-retry-passes-a-rewind.md) | `jobs.retry` passes a rewind | fixed |
| [cove-13](cove-13-write-passes-a-delayed-recovery.md) | a write passes a recovery or a rewind whose swap was delayed | fixed |
| [isle-01](isle-01-date-behind-refuses-a-write-after-a-rewind.md) | a machine whose date is behind has a write refused well after a rewind | fixed |
| [isle-03](isle-03-task-that-ended-before-its-gather.md) | `write_ids` misses a write whose task ended before it was gathered | fixed |
| [isle-11](isle-11-ctrl-c-names-other-threads-writes.md) | after Ctrl-C in a blocking write, `write_ids` names other threads' writes | fixed |
| [doubt-01](doubt-01-write-just-after-a-rewind.md) | a write that begins just after a rewind is refused | fixed |
| [oxbow-01](oxbow-01-gather-names-a-returned-write.md) | a later `gather` names a write that had already returned | fixed |
| [oxbow-03](oxbow-03-write-slows-with-its-waiters.md) | an async write blocks its loop if thousands of tasks await its task | fixed |
| [pond-02](pond-02-overlapping-writes-out-of-order.md) | overlapping writes of one process land out of order | fixed |
| [maple-01](maple-01-key-order-is-quadratic.md) | many large commits at once blocked the loop for a minute | fixed |
| [maple-02](maple-02-commits-that-share-a-counter-take-a-round-each.md) | commits with different prefixes that share a key take a round each | fixed |
| [maple-03](maple-03-timeouts-of-a-line-add-up.md) | the timeouts of a line of wide writes added up | fixed |
| [maple-04](maple-04-small-writes-wait-for-an-unread-attachment.md) | small writes wait while the combiner reads their process's large value | a stated limit |
| [maple-05](maple-05-cancelled-write-lands-before-earlier-ones.md) | a cancelled write landed before earlier ones of its key | fixed |
| [quince-01](quince-01-waiters-are-rescanned.md) | 2,000 commits in ten lines took 208 s of CPU | fixed |
| [quince-02](quince-02-short-outage-fails-a-line.md) | one outage of 18 s failed 300 writes of a healthy line | fixed |
| [quince-05](quince-05-prefixes-are-compared-in-pairs.md) | 2,000 commits of 50 prefixes each blocked the loop for 50 s | fixed |
| [aspen-01](aspen-01-write-passes-a-cancelled-one.md) | a write behind one that is just being cancelled passes its line | fixed |
| [aspen-02](aspen-02-submissions-that-write-nothing-take-a-round-each.md) | gathered submissions took a round each if some wrote nothing | fixed |
| [aspen-03](aspen-03-refusals-under-different-leases-take-a-round-each.md) | refused writes under different leases took a round each | fixed |
| [aspen-04](aspen-04-submission-goes-again-after-its-turn.md) | a submission could land after later writes of its line | fixed |

## Writes whose outcome is unknown

| Id | Bug | State |
|---|---|---|
| [loss-03](loss-03-killed-put-lands-late.md) | a killed command's put lands on top of the next | fixed |
| [wrong-08](wrong-08-outcome-through-a-new-endpoint.md) | through a new endpoint, outcome says that nothing was written of a saved write | fixed |
| [clients-02](clients-02-prefix-outcome.md) | `outcome` said "Saved" of a prefix delete that had done only its first step | fixed |
| [core-01](core-01-prefix-delete-too-large-to-read.md) | a prefix delete of over 256 MiB of keys writes a commit that nobody can decode | fixed |
| [core-03](core-03-doubts-each-download-the-trail.md) | after a busy writer is killed and its rounds are collected, its checkout's writes hang | fixed |
| [ledger-03](ledger-03-timeouts-overrun-when-puts-hang.md) | a large write takes minutes when only reads are answered | fixed |
| [third-02](third-02-not-saved-then-lands.md) | a write lands after `outcome` has called it unsaved | fixed |
| [ending-01](ending-01-cancelled-id-used-again.md) | an id is cancelled, and then saved | fixed |
| [ending-02](ending-02-named-write-sent-again.md) | a write whose swap failed lands after `outcome` has called it unsaved | fixed |
| [steps-01](steps-01-one-step-taken-for-all.md) | one commit of several is taken for the whole call | fixed |
| [scribe-01](scribe-01-gc-step-taken-for-all.md) | `gc`, `job delete` and `leases --break` pass one step off as the whole call | fixed |
| [partway-01](partway-01-error-after-a-saved-batch.md) | after a saved batch, `cancel_many` raises an error that says nothing was written | fixed |
| [partway-02](partway-02-empty-round-passes-for-a-snapshot.md) | `snapshot --full` can end unknown with the id of an empty round | fixed |
| [lead-16](lead-16-calls-overrun-their-timeout.md) | a transaction can take about twice its timeout | fixed |
| [quay-01](quay-01-deleted-omits-rewritten-records.md) | `deleted` leaves out the records that the same commit writes again | fixed |
| [rows-04](rows-04-paused-combiner-lands-an-old-write.md) | a paused combiner lands an abandoned write after 16 minutes | fixed |
| [wrong-57](wrong-57-read-only-outcome-at-a-clone.md) | with read-only keys, `outcome` gives a live clone's answer | fixed |
| [firth-03](firth-03-sync-on-the-event-loop.md) | on a busy disk, a write that times out freezes the event loop | fixed |
| [sallow-01](sallow-01-settling-overruns-the-timeout.md) | a write that first settles a killed process's write can overrun its timeout | fixed |
| [hang-50](hang-50-write-after-a-killed-burst.md) | the write after a killed burst downloads the log once for each id | fixed |
| [hang-51](hang-51-killed-burst-run-again.md) | a killed burst of 1,500 puts saves nothing when it is run again | fixed |
| [yew-01](yew-01-outcome-trusts-a-spare.md) | `outcome` calls a write saved on a `head` that was put back | fixed |

## The combiner, the inbox and fairness

| Id | Bug | State |
|---|---|---|
| [job-02](job-02-patches-stop-the-store.md) | 300 small patches of one large record stop the store, and end runners | fixed |
| [hang-11](hang-11-deaf-combiner.md) | a combiner that cannot read the inbox starves all other writers | fixed |
| [hang-12](hang-12-prefix-deletes-stall-others.md) | one caller's prefix deletes hold others up | fixed |
| [hang-13](hang-13-date-goes-back.md) | when the bucket's date goes back, puts end unknown for 30 s | fixed |
| [other-01](other-01-starved-transactions.md) | a transaction starved if it read many busy keys, met large values, or was slow | partly fixed |
| [other-02](other-02-gathered-large-commits.md) | gathered large commits | fixed |
| [other-03](other-03-far-writer-on-a-full-link.md) | a far writer on a full link is refused | fixed |
| [other-07](other-07-conflict-before-the-timeout.md) | contended transactions got `Conflict` before their timeout | fixed |
| [other-36](other-36-decided-posts-gather.md) | decided posts gather in the inbox, and hung listings stall a crowd | fixed |
| [core-02](core-02-writes-on-a-full-link.md) | on a full link, a write hangs if it has 16 KiB, follows an interrupted write, or is a command | partly fixed |
| [apis-10](apis-10-repeated-keys-poison-the-store.md) | a very large commit that repeats a key corrupts the store's digest | fixed |
| [large-01](large-01-dead-guest.md) | a large writer that was once paused, and is then killed, stops every writer for 20 s | fixed |
| [strict-01](strict-01-many-far-large-writers.md) | a dozen far writers of large commits keep each other waiting, and some fail | fixed |
| [tail-01](tail-01-far-writer-loses-before-it-posts.md) | a far writer loses a race before each post | fixed |
| [spares-11](spares-11-far-writers-in-a-store-that-waits.md) | in a store that waits, far writers that contend can take longer than promised | partly fixed |
| [tail-02](tail-02-deaf-busy-writer.md) | a far writer starves beside a busy one that cannot read the inbox | fixed |
| [tail-03](tail-03-a-rest-passes-for-overload.md) | a writer takes its own rest for an overloaded host | fixed |
| [glance-01](glance-01-decided-posts-pass-for-a-crowd.md) | decided posts pass for a crowd, and writes wait 25 s | fixed |
| [tide-07](tide-07-combiners-that-cannot-fetch.md) | combiners on demand that cannot fetch one file keep a full checkout from writing | fixed |
| [firth-04](firth-04-combiners-slow-disk.md) | a combiner with a busy disk slows every writer | fixed |
| [line-03](line-03-line-shut-out-by-a-racer.md) | a busy line of writes is shut out by a writer that never pauses | fixed |
| [fir-02](fir-02-needless-refusals-under-overload.md) | writes that would have been saved are refused as an overload | fixed |
| [fir-03](fir-03-starved-combiner-counts-no-crowd.md) | a starved combiner takes its crowd for a calm log | fixed |
| [storm-01](storm-01-all-runners-at-once.md) | the log nearly stops when thousands of runners start or leave together | partly fixed |
| [vast-02](vast-02-a-first-write-widens-a-laptop.md) | a narrow laptop's first write may begin by catching up with the whole log | open |
| [vast-03](vast-03-reads-by-key-fill-the-bucket.md) | runners' reads by key take a large fleet past one bucket's limit | open |
| [vast-04](vast-04-a-large-fleet-with-a-mirror-fails-writes.md) | the whole large fleet with a mirror failed writes for minutes | open |
| [plumb-03](plumb-03-near-commands-overwrite-a-far-ring.md) | near commands overwrite a far writer's ring several times in a row | open |

## Polling and catching up

| Id | Bug | State |
|---|---|---|
| [hang-02](hang-02-restore-never-ends.md) | a restore that cannot get one object never ends | fixed |
| [hang-03](hang-03-false-404s-restart-a-restore.md) | false 404s send a restore back to its snapshot | fixed |
| [hang-05](hang-05-no-spare-descriptor.md) | a moment without a spare descriptor ends following or compaction | fixed |
| [hang-06](hang-06-join-on-a-slow-link.md) | a join on a slow link gives up while data arrives | fixed |
| [other-19](other-19-polling-goes-on.md) | with `follow=False`, polling goes on after a wait | fixed |
| [extra-03](extra-03-overfull-link.md) | overfull link | partly fixed |
| [local-02](local-02-feed-with-a-timeout-never-polls.md) | with `follow=False`, a feed that is read under short timeouts never polls | fixed |
| [hang-42](hang-42-replay-from-before-the-history.md) | a checkout that was behind could not catch up after a killed `gc` and a move | fixed |
| [stalls-14](stalls-14-join-on-a-thin-link.md) | a join gives up on a link of 30 kB/s | open |
| [firth-07](firth-07-failing-reads-block-a-holder.md) | a holder's failing reads of old history block its catch-up | fixed |
| [inlet-03](inlet-03-slow-gets-shrink-the-window.md) | slow answers to GETs keep a holder of a lease behind on a wide link | fixed |
| [fifo-01](fifo-01-starting-listener-taken-for-dead.md) | a process that opens beside many others is not woken for seconds | fixed |
| [crest-02](crest-02-retry-left-to-a-neighbour.md) | a process that is behind its neighbours leaves its retries to them | fixed |
| [crest-03](crest-03-shrinking-sections-overload-the-bucket.md) | sections that shrink after a peak overload the bucket | fixed |
| [heir-01](heir-01-a-refusal-forgets-a-stale-offset.md) | after a refusal, a far process polls an offset that it knows to lie among the sections | fixed |

## Spares

| Id | Bug | State |
|---|---|---|
| [loss-50](loss-50-lost-head.md) | lost head | fixed |
| [loss-51](loss-51-stale-swap-on-minio.md) | stale swap on MinIO | fixed |
| [loss-61](loss-61-collection-through-a-proxy.md) | a collection through a proxy deletes the only spares | fixed |
| [loss-62](loss-62-posted-writes-in-a-wiped-store.md) | posted writes are confirmed in a store that was deleted | fixed |
| [extra-01](extra-01-minio-stalling-disk.md) | MinIO stalling disk | partly fixed |
| [spares-01](spares-01-gc-deletes-the-only-spares.md) | collection deletes the only spares | fixed |
| [spares-02](spares-02-late-spare-undoes-an-erasure.md) | a late spare undoes an erasure | partly fixed |
| [spares-03](spares-03-notice-destroys-a-saved-write.md) | the notice overwrites a write that 0.2.0 has reported | fixed |
| [spares-04](spares-04-outcome-says-saved-without-a-spare.md) | `outcome` calls a round saved that has no spare | fixed |
| [spares-05](spares-05-slow-uplink-never-stores-its-spare.md) | on a slow uplink a spare never gets through | fixed |
| [spares-06](spares-06-stopped-store-says-nothing.md) | a stopped store does not tell others what to do | fixed |
| [third-06](third-06-dropped-spare-stalls-writes.md) | a spare that an outage swallowed holds up writes after it | fixed |
| [ending-03](ending-03-slow-spare-stops-writes.md) | a spare that is slow to read stops every write | fixed |
| [oncall-06](oncall-06-head-put-back-past-a-move-or-recovery.md) | a `head` that is put back to just before a move or a recovery takes writes | fixed |
| [tally-01](tally-01-script-exit-drops-spare.md) | a script that ends without `close` leaves its last write with no spare | fixed |
| [tally-02](tally-02-lost-reply-no-spare.md) | a swap whose reply is lost gets no spare on Amazon S3 | fixed |
| [tally-04](tally-04-throttled-spare-given-up.md) | a second of throttling leaves a round with no spare for good | fixed |
| [owed-01](owed-01-closed-before-exit-handlers.md) | a database is closed at exit before other handlers have written | fixed |
| [owed-03](owed-03-timed-out-swap-no-spare.md) | a swap whose reply hangs gets no spare on Amazon S3 | fixed |
| [vault-06](vault-06-move-passes-spares.md) | `move` goes past the spares of a `head` that was put back | fixed |
| [reader-01](reader-01-exit-closes-combiner.md) | the combiner's database is closed at exit before other handlers have written | fixed |
| [scribe-02](scribe-02-late-write-no-spare.md) | a write that comes after the wait at exit gets no spare | fixed |
| [scribe-04](scribe-04-command-gives-up-spare.md) | one hung request, and a command ends with no spare | fixed |
| [dusk-01](dusk-01-process-never-exits.md) | a script that closes its database in `__del__` or in a suspended generator never exits | fixed |
| [dusk-02](dusk-02-exit-forgets-a-long-upload.md) | the exit forgets an upload that outlasts its first wait | fixed |
| [dusk-03](dusk-03-late-write-waits-for-spare.md) | a confirmed write ends as `OutcomeUnknown` while it waits for its spare | fixed |
| [closer-02](closer-02-spare-with-damaged-metadata.md) | on MinIO, a last spare whose metadata is damaged stops writes and `move` | open |
| [spares-08](spares-08-gap-left-by-an-older-release.md) | rounds that an older release left without spares cut off later writes | fixed |
| [spares-10](spares-10-far-writer-outrun-before-its-swap.md) | a far writer that is outrun while it checks a spare never posts | fixed |
| [spares-14](spares-14-refused-write-is-recovered.md) | a write is called refused, and a recovery keeps it | fixed |
| [spares-15](spares-15-read-shows-a-rival-round.md) | a read shows a rival round | partly fixed |
| [buoy-01](buoy-01-head-from-an-earlier-home.md) | a `head` from before a move back takes a write | fixed |
| [buoy-02](buoy-02-head-from-before-the-wait.md) | a `head` from before `upgrade` turned the wait on takes a write | fixed |
| [buoy-03](buoy-03-floor-of-an-older-collection.md) | `upgrade` does not cover the spares that 0.3.0 collected | fixed |
| [buoy-04](buoy-04-repeated-upgrade-stores-no-spares.md) | a repeated `upgrade` leaves saved writes without a spare | fixed |
| [buoy-05](buoy-05-rotted-anchor-stops-collections.md) | on MinIO, a rotted anchor stops every collection | fixed |
| [buoy-06](buoy-06-hanging-anchor-stops-writes.md) | reads of the anchor that hang stop every write | fixed |
| [buoy-09](buoy-09-slow-bucket-unknown-outcome.md) | with 5 s on each request, a `put` ends with an unknown outcome | open |
| [buoy-11](buoy-11-put-back-head-with-the-wait-off.md) | with the wait off, `verify --bucket` passes a `head` that was put back | fixed |
| [loss-64](loss-64-saved-with-no-spare.md) | by default on Amazon S3, a saved write is lost with `head` | fixed |
| [loss-65](loss-65-old-place-takes-writes.md) | by default on Amazon S3, two places take writes | fixed |
| [loss-66](loss-66-generation-granted-twice.md) | by default on Amazon S3, a lease's generation is granted twice | fixed |
| [loss-75](loss-75-lost-reply-passes-the-probe.md) | one lost reply lets the wait be turned off on MinIO | fixed |
| [loss-79](loss-79-head-from-before-a-collection.md) | a `head` from before a collection takes a write | fixed |
| [spares-18](spares-18-slow-reads-stop-writes.md) | slow reads stop the writes of a store that waits | fixed |
| [spares-19](spares-19-checks-pass-an-old-head.md) | `upgrade`, `verify`, `backup` and `doctor` pass a `head` that was put back | fixed |
| [stalls-03](stalls-03-rotted-spare-with-no-md5.md) | a rotted last spare stops writes where an ETag is not an MD5 | open |
| [wrong-55](wrong-55-false-404-shows-a-rival.md) | at an unlisted endpoint, a false 404 shows a rival round | fixed |
| [gale-09](gale-09-doctor-passes-unwritable-stores.md) | `doctor` passes stores that take no write, and `recover` calls one healthy | fixed |
| [review-01](review-01-head-and-anchor-put-back.md) | a `head` that is put back together with its anchor takes a write | fixed |
| [review-04](review-04-young-head-and-anchor-put-back.md) | a young `head` that is put back with its anchor takes a write | open |
| [fir-06](fir-06-early-read-before-an-emptied-prefix.md) | an early read of the anchor confirms a rival in a prefix that was emptied since | fixed |
| [yew-02](yew-02-late-spare-old-anchor.md) | a late spare is confirmed by a read of the anchor from before a collection | fixed |
| [hemlock-02](hemlock-02-emptied-during-a-check.md) | a write on a `head` that was put back is saved, if the prefix is emptied during its check | open |
| [hemlock-03](hemlock-03-late-spare-old-traces.md) | a late spare is confirmed by a listing from before a collection | fixed |
| [hemlock-04](hemlock-04-late-maker-calls-its-round-unsaved.md) | a late maker marks as unsaved a round that others have built on | fixed |

## A checkout's own writes, and noticing a rollback

| Id | Bug | State |
|---|---|---|
| [wrong-01](wrong-01-false-404-on-the-trail.md) | two 404s on the trail let a diverged checkout join | fixed |
| [wrong-12](wrong-12-own-write-on-a-full-disk.md) | a write saved as the disk fills is not read in its own checkout | fixed |
| [wrong-13](wrong-13-write-during-a-repair.md) | a write saved during a repair drops out of the copy | fixed |
| [wrong-14](wrong-14-damaged-tail-goes-back.md) | one flipped bit takes offline reads back past the checkout's own write | fixed |
| [wrong-15](wrong-15-sync-to-a-lost-commit.md) | `sync --to` succeeds for a commit that a recovery lost | fixed |
| [wrong-16](wrong-16-offline-reads-when-diverged.md) | offline reads show records that no commit holds | fixed |
| [wrong-31](wrong-31-write-lost-by-disk-and-bucket.md) | after a disk error and a rollback, reads lack the checkout's saved write | fixed |
| [clients-08](clients-08-repair-replaces-the-only-copy.md) | a repair replaces the only copy of writes that the bucket lost | fixed |
| [last-02](last-02-lost-commits-after-a-set-aside.md) | an open program puts lost commits back after `join --set-aside` | fixed |
| [local-01](local-01-refused-join-marks-a-sound-checkout.md) | a refused `join`, or a command at a server with another store, stops offline reads | fixed |
| [local-04](local-04-open-process-marks-a-rejoined-checkout.md) | after `join --set-aside`, a program that is still open marks the new copy as diverged | fixed |
| [reads-01](reads-01-late-reply-clears-the-divergence-mark.md) | a reply from before a rollback lets offline reads show lost records again | fixed |
| [known-01](known-01-write-as-the-disk-fails.md) | a write that is saved as the disk fails is read past | fixed |
| [lag-01](lag-01-write-ahead-of-a-lost-history.md) | on a slow link, an open process writes from a history that the bucket has lost | fixed |
| [pier-04](pier-04-join-hides-an-aside.md) | a join in a copy that was set aside hides it | fixed |
| [wrong-45](wrong-45-aside-reads-the-new-checkout.md) | a command in a copy that was set aside reads the new checkout | fixed |
| [wrong-54](wrong-54-offline-read-of-a-deleted-store.md) | an offline read answered from a store that had been deleted and made again | fixed |
| [wrong-56](wrong-56-old-reply-enters-a-new-copy.md) | a reply from before a rollback puts a lost commit in a new copy | fixed |
| [twin-01](twin-01-another-process-writes-past-a-lost-write.md) | a checkout's second process hides that the bucket has lost a write of the first | fixed |
| [twin-02](twin-02-post-on-its-way-hides-a-lost-write.md) | a post that was on its way hides that the bucket has lost a neighbour's write | fixed |
| [hemlock-01](hemlock-01-rounds-gained-during-a-restore.md) | a restore drops lost rounds that its checkout gained after the last check | fixed |
| [latch-01](latch-01-own-round-passed-by-a-neighbour.md) | a write is called saved after a neighbour has passed its round in another history | fixed |
| [hasp-01](hasp-01-later-write-hides-an-owed-round.md) | a narrow checkout's next write hides a lost one that thin rounds have passed | fixed |
| [hasp-02](hasp-02-rounds-gained-during-a-repair.md) | a repair drops lost rounds that a neighbour appends to the damaged state | fixed |
| [hasp-03](hasp-03-rounds-gained-during-a-recovery.md) | a recovery leaps over lost rounds that a neighbour shows meanwhile | fixed |
| [hasp-04](hasp-04-append-as-a-repair-switches.md) | a repair drops a lost round that is appended just as it replaces the damaged state | open |

## The local copy, its folder and the machine's cache

| Id | Bug | State |
|---|---|---|
| [loss-25](loss-25-lost-position-deletes-records.md) | a copy whose state is damaged passes for an empty folder | fixed |
| [leak-06](leak-06-deleted-checkout-comes-back.md) | a deleted checkout comes back open to all | fixed |
| [leak-07](leak-07-empty-gitignore.md) | a join on a full disk leaves `.gitignore` empty for good | fixed |
| [hang-09](hang-09-stopped-inside-sqlite.md) | a process that is stopped inside SQLite blocks its checkout | fixed |
| [hang-28](hang-28-root-in-a-services-checkout.md) | one user's files shut another out of a checkout | fixed |
| [hang-29](hang-29-stray-files.md) | a `.DS_Store` in the checkout fails `sync`, `snapshot` and `import` | fixed |
| [other-13](other-13-clone-made-in-use.md) | a clone made while its checkout sorted is refused | fixed |
| [other-16](other-16-slow-neighbour.md) | a join waits 31 s for a slow neighbour's download | fixed |
| [other-18](other-18-shared-with-a-group.md) | the manual's way to share a checkout with a group does not work | fixed |
| [lead-12](lead-12-damaged-old-copy.md) | a damaged copy that history has passed is never repaired | fixed |
| [local-05](local-05-join-again-needs-writes.md) | `join` in a current checkout fails while the bucket takes no writes | fixed |
| [admin-01](admin-01-group-loses-job-output.md) | in a group's checkout, a second member's runner loses its jobs' output | fixed |
| [admin-02](admin-02-group-downloads-folder.md) | one member's interrupted restore shuts the group out | fixed |
| [admin-04](admin-04-chgrp-shuts-out-the-owner.md) | a checkout that is given to a group shuts out its owner | fixed |
| [apis-14](apis-14-python-314-falls-to-outer-checkout.md) | on Python 3.14, a checkout that cannot be entered is passed over | fixed |
| [dates-01](dates-01-cached-part-shuts-out-the-group.md) | a part from a member's cache shuts the group out of a shared checkout | fixed |
| [fold-01](fold-01-second-copy-of-an-unchanged-part.md) | a checkout keeps a second copy of a part whose changes cancel out | fixed |
| [hang-38](hang-38-repair-dies-with-its-script.md) | a script that never closed its database met the same damage in every run | fixed |
| [hang-39](hang-39-follow-never-repairs-its-log.md) | `follow` exits at every start if its local log is damaged | fixed |
| [leak-19](leak-19-setgid-folder-shows-a-checkout.md) | a checkout in a setgid folder can be read by its whole group | fixed |
| [other-42](other-42-rehearsal-stops-a-join.md) | a rehearsed recovery stopped joins of the live store on its machine | fixed |
| [pier-07](pier-07-joins-at-once-fail-falsely.md) | joins that ran at once in one folder could fail falsely | fixed |
| [sizes-01](sizes-01-no-sizes-look-full.md) | a file system that reports no sizes looks full | fixed |
| [note-01](note-01-damaged-note-of-the-store.md) | a damaged `store.json` ends in a traceback | fixed |

## Checkouts on demand

| Id | Bug | State |
|---|---|---|
| [fetch-01](fetch-01-awaited-scan-misses-after-a-collection.md) | an awaited scan raises `NotFetched` after a collection | fixed |
| [fetch-02](fetch-02-refused-join-writes.md) | a refused join writes | fixed |
| [fetch-03](fetch-03-waiting-reads-fill-the-threads.md) | reads that wait for fetches take every shared thread | fixed |
| [fetch-04](fetch-04-many-reads-of-a-collected-piece.md) | many reads of one collected piece fail | fixed |
| [fetch-05](fetch-05-transaction-that-filters-and-submits.md) | a transaction on demand cannot both filter and submit a job | fixed |
| [fetch-06](fetch-06-erased-value-stays-in-the-cache.md) | an erased value stays in the machine's cache | fixed |
| [fetch-07](fetch-07-combiner-whose-fetches-stall.md) | a combiner whose fetches stall fails another's job | fixed |
| [fetch-08](fetch-08-damage-met-ahead-is-not-repaired.md) | damage that a scan meets while fetching ahead is not repaired | fixed |
| [fetch-41](fetch-41-verify-advises-itself.md) | `verify` on demand advises running `verify` | fixed |
| [fetch-20](fetch-20-memory-grows-until-the-next-snapshot.md) | a checkout on demand holds its large writes in memory until the next snapshot | open |
| [fetch-21](fetch-21-lost-table-fails-reads.md) | a lost table of the newest snapshot fails reads on demand | fixed |
| [fetch-22](fetch-22-join-downloads-the-backlog.md) | a join on demand downloads the whole queue of waiting jobs | open |
| [laptops-01](laptops-01-every-laptop-sweeps.md) | every laptop sweeps a short keep | fixed |
| [laptops-02](laptops-02-timeouts-fetch-a-whole-table.md) | timeouts make a read fetch a whole table | fixed |
| [laptops-03](laptops-03-move-reads-the-log-again.md) | a move to a newer snapshot reads the log again | fixed |
| [laptops-04](laptops-04-lasting-crowd-puts-off-layers.md) | a lasting crowd puts off layers | fixed |
| [hang-36](hang-36-scan-outlives-database.md) | a scan on demand finds its database closed | fixed |
| [keel-11](keel-11-page-decoded-for-each-key.md) | on demand, a large rewind could not land beside a writer | fixed |
| [loss-63](loss-63-checkout-on-demand-cannot-be-rescued.md) | a checkout on demand cannot give up the only copy of saved writes | fixed |
| [other-39](other-39-fetch-only-needs-its-first-snapshot.md) | `join --fetch-only` needed a snapshot that had been collected | fixed |
| [quay-08](quay-08-commit-drains-a-scan-on-the-loop.md) | on demand, a blocking commit cannot take its keys from a scan | fixed |
| [stalls-06](stalls-06-cache-variable-changes.md) | a change of `BUCKETLOG_CACHE` breaks an open database on demand | fixed |
| [stalls-11](stalls-11-verify-on-demand-on-a-full-disk.md) | `verify` on demand fails on a full disk | partly fixed |
| [stalls-12](stalls-12-ascending-kept-runs.md) | kept runs with ascending keys never merge | fixed |
| [stalls-17](stalls-17-scan-raises-not-fetched.md) | an awaited scan on demand raised `NotFetched` | fixed |
| [pins-01](pins-01-get-after-a-fetched-prefix.md) | `get` raises `NotFetched` under a prefix that the view has fetched | fixed |
| [tide-05](tide-05-pool-reads-on-demand-in-an-outage.md) | on demand, an outage fails a job that reads from a thread pool | fixed |
| [isle-07](isle-07-held-export-is-stale.md) | `export --held` gives records that have been changed or deleted | fixed |
| [other-40](other-40-move-cannot-finish-on-demand.md) | a checkout on demand cannot finish an interrupted move | fixed |
| [runs-03](runs-03-result-waits-in-silence.md) | a result that needs a lost file waits with no word | fixed |
| [seed-01](seed-01-slow-downloads-fail-a-job.md) | slow downloads can fail a job whose renewals get through | fixed |
| [ci-12](ci-12-refused-join-leaves-a-folder.md) | a refused join can leave a folder behind | fixed |
| [gum-04](gum-04-abandoned-run-outlives-an-erasure.md) | a checkout on demand keeps erased values after it gave up a way past a base | fixed |
| [gum-05](gum-05-erased-rounds-share-a-row-with-the-tail.md) | a checkout on demand keeps erased rounds in its state file | fixed |
| [patience-01](patience-01-shared-fetch-shares-a-timeout.md) | a read that shared a fetch shared its timeout, which could fail a job | fixed |
| [yew-04](yew-04-rotted-stamp-in-a-large-fleet.md) | a rotted outline keeps a large fleet's checkout from catching up | fixed |

## Narrow checkouts

| Id | Bug | State |
|---|---|---|
| [thin-01](thin-01-thin-rounds-not-kept.md) | a narrow checkout's newest records are deleted, though the bucket may have lost them | fixed |
| [thin-02](thin-02-narrow-status-mixes-commits.md) | a narrow checkout's `status` gives old leases and queues as current | fixed |
| [thin-03](thin-03-made-full-goes-back.md) | a narrow checkout goes back in time when a join makes it full | fixed |
| [thin-04](thin-04-narrow-process-outlives-its-copy.md) | a narrow process that saw lost commits goes on without them | fixed |
| [thin-05](thin-05-repair-hides-lost-thin-rounds.md) | a narrow checkout's repair hides that the bucket has lost commits that it showed | fixed |
| [thin-06](thin-06-section-without-its-write-confirms.md) | a narrow checkout calls its own saved write absent | fixed |
| [thin-07](thin-07-refusal-waits-for-the-timeout.md) | a narrow checkout's conflict takes the whole timeout | fixed |
| [thin-08](thin-08-closed-before-its-write-shows.md) | a narrow checkout that is closed just after a write answers no read offline | fixed |
| [thin-09](thin-09-another-process-writes-past-a-lost-write.md) | a narrow checkout's second process hides that the bucket has lost a write of the first | fixed |
| [thin-10](thin-10-earlier-post-hides-a-lost-write.md) | the answer to an earlier post hides that the bucket has lost a saved write | fixed |
| [narrow-01](narrow-01-widening-costs-more-than-it-saves.md) | a laptop that widens often downloads more than with no channel | fixed |
| [narrow-02](narrow-02-ten-times-the-writes-on-one-bucket.md) | at ten times the large fleet's writes, laptops on one bucket lag by most of a minute | open |
| [twin-03](twin-03-late-answer-is-believed.md) | an answer from before a rollback is believed after it | fixed |
| [walnut-01](walnut-01-answer-during-a-restore.md) | a restore passes a lost write whose answer came during its downloads | fixed |
| [walnut-02](walnut-02-gap-on-a-link-slower-than-the-log.md) | on a link slower than the log, a gap stalls a narrow checkout's reads for minutes | open |
| [walnut-03](walnut-03-thin-rounds-during-a-restore.md) | a restore drops lost rounds that a neighbour showed during its downloads | fixed |
| [scale-01](scale-01-a-hundred-answers-a-round.md) | in a peak, the combiner answers only a hundred laptops in each round | fixed |
| [crest-01](crest-01-laptops-post-twice.md) | in a large fleet, a narrow laptop posts every write twice | fixed |
| [heir-02](heir-02-a-deputy-insists-for-ever.md) | a deputy insists for as long as every read is refused | fixed |
| [heir-03](heir-03-slow-succession-in-a-peak.md) | a combiner's death in a large fleet's peak costs several seconds | open |
| [alder-03](alder-03-far-narrow-writer-crashes.md) | a far laptop's writer crashes when its combiner is overdue | fixed |
| [oath-01](oath-01-unlisted-needs-for-the-whole-log.md) | the manual leaves out four things that make a narrow checkout follow the whole log | fixed |
| [gap-03](gap-03-laptops-keep-a-shared-link-full.md) | after an outage or a peak, laptops can keep their shared link full for minutes | open |

## The mirror

| Id | Bug | State |
|---|---|---|
| [mirror-01](mirror-01-wipe-during-the-probe.md) | a wipe during `mirror set` is taken for an unsafe server | fixed |
| [mirror-02](mirror-02-garbled-reply-passes-for-a-spare.md) | a garbled reply passes for a spare that is missing | fixed |
| [mirror-03](mirror-03-advice-that-is-refused.md) | a failed `mirror set` advises a command that is refused | fixed |
| [mirror-04](mirror-04-trust-lapses-again-and-again.md) | after an outage, a large fleet keeps leaving a healthy mirror | fixed |
| [mirror-05](mirror-05-far-follower-never-returns.md) | a far follower of a busy log never returns to the mirror | fixed |
| [mirror-20](mirror-20-throttled-inbox-floods-the-store.md) | a crowd exceeds the store's write limit if the mirror throttles only posts | fixed |
| [inbox-01](inbox-01-posts-pile-up-in-the-mirror.md) | decided posts pile up in the mirror's inbox | fixed |
| [hang-34](hang-34-slow-mirror-holds-up-polls.md) | a slow mirror stopped a machine's reads and writes | fixed |
| [hull-03](hull-03-old-servers-mirror.md) | the old server's mirror keeps an erased value | fixed |
| [leak-20](leak-20-mirror-left-by-a-move.md) | a move to another server leaves values in the old server's mirror | fixed |
| [leak-21](leak-21-mirror-that-a-recovery-forgot.md) | a recovery from before `mirror set` forgets the mirror | open |
| [mirror-21](mirror-21-trickling-mirror.md) | a trickling mirror holds up `sync` | fixed |
| [stalls-19](stalls-19-slashes-in-a-mirrors-posts.md) | posts to a mirror have slashes in their names | open |
| [tide-04](tide-04-late-post-to-a-removed-mirror.md) | a removed mirror keeps erased values if a post reaches it late | fixed |
| [gale-16](gale-16-mirror-removed-before-a-rerun.md) | a move that is run again misses a mirror that has been removed since | fixed |
| [holm-02](holm-02-removed-mirror-stops-an-erasure.md) | a removed mirror makes later erasures exit 1 | open |

## Credentials, profiles and encryption

| Id | Bug | State |
|---|---|---|
| [loss-14](loss-14-servers-named-by-profile.md) | a store and its copy both took writes, behind profiles of one name | fixed |
| [loss-15](loss-15-default-profile-beats-named.md) | `backup --profile` went to the store's own server | fixed |
| [job-38](job-38-login-pause-costs-a-job.md) | the pause between a login program's runs starts a job twice | fixed |
| [leak-03](leak-03-copies-unencrypted.md) | `backup` and `move` stored objects unencrypted | fixed |
| [leak-04](leak-04-move-back-loses-encryption.md) | after a move back to a cleared place, writers stop asking for encryption | fixed |
| [leak-05](leak-05-web-identity-sent-to-a-profile.md) | `--profile` sent the machine's identity token to the profile's server | fixed |
| [leak-16](leak-16-keys-in-the-workspace.md) | with no home folder, a role's keys were written into the workspace | fixed |
| [leak-17](leak-17-proxy-password.md) | an error printed part of the proxy's password | fixed |
| [hang-08](hang-08-move-back-on-ceph.md) | with Ceph's traits, a move back to a cleared place never finishes | fixed |
| [hang-19](hang-19-keys-after-access-denied.md) | a runner kept keys that were denied | fixed |
| [hang-32](hang-32-keys-that-cannot-be-renewed.md) | with expired keys that nothing can renew, a wait never ends | fixed |
| [other-10](other-10-stale-keys-for-renewals.md) | a lease was lost for stale keys while the process's writes worked | fixed |
| [other-20](other-20-rejected-cached-keys.md) | rejected cached keys are never replaced by a command | fixed |
| [other-21](other-21-credential-process.md) | a `credential_process` inherits our `PYTHONPATH`, and cannot prompt | fixed |
| [other-22](other-22-credential-source-environment.md) | `--profile` with `credential_source = Environment` exited 7 | fixed |
| [other-23](other-23-expired-keys-reported-late.md) | expired keys took the whole timeout to be reported | fixed |
| [other-24](other-24-keys-under-a-fast-clock.md) | valid keys are unusable on a machine that is two hours ahead | fixed |
| [other-25](other-25-new-traits.md) | writes failed for a minute after new `traits` were uploaded | fixed |
| [other-29](other-29-throttled-token-service.md) | a throttled token service is taken for a denial | fixed |
| [other-30](other-30-login-asked-for-too-often.md) | after a login ends, a `credential_process` runs eight times a minute | fixed |
| [clients-05](clients-05-rejected-cached-keys.md) | rejected keys in the cache were never replaced if their source was slow | fixed |
| [final-02](final-02-slow-failing-key-program.md) | a key program that fails slowly costs the whole timeout | fixed |
| [lead-07](lead-07-profile-drops-endpoint.md) | `--profile` with keys alone sent a backup to AWS | fixed |
| [lead-27](lead-27-unreadable-config.md) | an AWS config that cannot be read is taken for an empty one | fixed |
| [lead-41](lead-41-two-aws-variables.md) | `AWS_SECURITY_TOKEN` is ignored, and a relative `AWS_CONFIG_FILE` is lost at a `chdir` | fixed |
| [local-06](local-06-one-failure-of-a-key-program.md) | one failure of a `credential_process` failed a `put` | fixed |
| [apis-05](apis-05-path-object-in-sys-path.md) | a `Path` in `sys.path` stops large imports and botocore's settings | fixed |
| [apis-08](apis-08-credential-script-outlasts-timeout.md) | a hung credential script holds up the exit | fixed |
| [reader-03](reader-03-two-profile-variables.md) | `AWS_PROFILE` loses to `AWS_DEFAULT_PROFILE` | fixed |
| [reader-08](reader-08-expiry-of-a-credential-process.md) | a `credential_process` whose expiry ends in `UTC` is refused | fixed |
| [linger-01](linger-01-open-uses-the-keys-of-an-earlier-login.md) | an open just after a join uses the keys of an earlier login | fixed |
| [keel-02](keel-02-encryption-lost-after-a-move.md) | after a move, `recover` drops the store's encryption | fixed |
| [ness-05](ness-05-backup-keeps-its-first-traits.md) | a backup that has `traits` never follows its store's encryption | fixed |
| [tarn-02](tarn-02-earlier-encryption-returns.md) | a store takes an earlier encryption at a place that it had used before | fixed |
| [nutmeg-05](nutmeg-05-garbled-traits-pass-for-uploaded.md) | one garbled read kept a move's target at its old encryption | fixed |
| [nutmeg-06](nutmeg-06-former-place-brings-back-its-key.md) | a former place that had lost its `head` too brought back its key | fixed |
| [nutmeg-07](nutmeg-07-refused-key-gets-wrong-advice.md) | an unencrypted backup whose server lacks the store's key fails with the wrong advice | open |
| [quince-04](quince-04-former-key-still-comes-back.md) | a recovery can still take a former place's KMS key | fixed |
| [leak-24](leak-24-backup-keeps-an-old-kms-key.md) | a backup keeps its objects under the store's old KMS key | fixed |
| [blame-03](blame-03-slow-keys-make-an-alias-a-copy.md) | a slow look-up of keys makes a second name for the server look like a copy | fixed |
| [plumb-02](plumb-02-listing-from-before-the-store.md) | a join that races `init` takes one false 404 for a store with no encryption | partly fixed |

## Requests, slow links and servers' quirks

| Id | Bug | State |
|---|---|---|
| [loss-40](loss-40-lifecycle-rule.md) | `init` and `doctor` pass a rule that expires the store | fixed |
| [loss-52](loss-52-one-403-skips-the-test.md) | one 403 makes `join` skip its test of conditional writes | fixed |
| [loss-59](loss-59-replication-turned-on.md) | turning on two-way replication under open databases lost saved writes | partly fixed |
| [wrong-33](wrong-33-doctor-ok-without-evidence.md) | `doctor` says `ok` for what it has not established | fixed |
| [wrong-34](wrong-34-doctor-misses-object-lock.md) | under the writers' policy, `doctor` misses Object Lock | fixed |
| [hang-07](hang-07-upload-through-a-tunnel.md) | a write of 2 MB is never saved through a slow link that buffers | fixed |
| [hang-30](hang-30-timeouts-overrun.md) | a timeout is overrun at a silent bucket | fixed |
| [other-09](other-09-resolver-fails.md) | a lease was lost to a DNS failure while reads worked | fixed |
| [other-26](other-26-doctor-and-folders.md) | `doctor` passed a policy under which jobs' output was lost | fixed |
| [other-31](other-31-empty-first-page.md) | a look-up stops at an empty page | fixed |
| [apis-13](apis-13-private-ca-on-python-313.md) | on Python 3.13 a private authority that botocore trusts is refused | fixed |
| [advice-01](advice-01-missing-bucket.md) | a bucket that does not exist is blamed on the credentials | fixed |
| [hang-37](hang-37-concurrent-puts-on-a-slow-uplink.md) | concurrent puts do not get through a slow uplink beside other writers | fixed |
| [other-49](other-49-replication-source-behind-a-proxy.md) | a source of replication on Amazon S3 is refused through a proxy | open |
| [other-53](other-53-small-writes-behind-an-upload-limit.md) | a burst of small puts fails behind a proxy that limits uploads, and `doctor` finds nothing | fixed |
| [rest-03](rest-03-storage-class-and-checksums.md) | `doctor` misses a bucket's default storage class, and five of S3's checksums are unknown | fixed |
| [other-50](other-50-listing-ends-with-its-connection.md) | a listing that ends by closing its connection is not read | fixed |
| [stalls-13](stalls-13-swap-expects-a-404.md) | an object that has gone is never overwritten on a server that answers 412 | fixed |
| [inlet-02](inlet-02-slow-puts-shrink-the-window.md) | slow answers to PUTs hold up a burst on a wide link | partly fixed |
| [loch-06](loch-06-reading-back-fills-the-link.md) | a runner filled its own link with copies of its result, so a finished job ran again | fixed |
| [pond-01](pond-01-small-put-passes-a-burst.md) | on a narrow uplink, a small put passes its process's earlier burst | fixed |
| [tick-01](tick-01-stall-passes-for-a-step-of-the-date.md) | a stall between two readings of the clock passes for a step of the date | fixed |
| [wick-02](wick-02-large-result-on-a-bursty-link.md) | on a narrow, bursty link a large result costs its runner the lease | partly fixed |
| [wick-03](wick-03-backup-fails-on-its-own-upload.md) | on a slow link, `backup` fails with a 412 for its own upload | fixed |
| [hazel-03](hazel-03-stalled-upload-outlasts-the-timeout.md) | a large upload that is never answered outlasts the timeout | partly fixed |
| [kauri-01](kauri-01-holder-waits-to-resend.md) | in a slow spell, a lease's holder waits minutes to send a lost upload again | open |
| [sluice-01](sluice-01-copies-of-an-upload-fill-the-link.md) | behind a proxy, an upload's own earlier tries can make it fail | open |
| [kauri-05](kauri-05-backup-times-out-on-a-slow-link.md) | on a slow link, `backup` fails with a timeout | open |
| [olive-04](olive-04-serial-server-is-taken-for-stalled.md) | a server that stores one PUT at a time, slowly, is taken for stalled | open |
| [vast-01](vast-01-a-held-view-of-a-body.md) | a large read raises `BufferError` while a profiler keeps the event loop's frame | fixed |
| [plumb-01](plumb-01-join-needs-a-suffix-range.md) | no join succeeds at a server that fails a request for an object's last bytes | fixed |

## Fencing

| Id | Bug | State |
|---|---|---|
| [loss-06](loss-06-pool-writes-on.md) | a pool writes on after its block's lease is lost | fixed |
| [loss-07](loss-07-programs-are-not-fenced.md) | a program that a block or a callable starts is not fenced | fixed |
| [loss-08](loss-08-executor-writes-on.md) | a cancelled async job goes on writing from its executor | fixed |
| [loss-09](loss-09-cleared-environment.md) | a job's step under env -i saves after job cancel | fixed |
| [loss-10](loss-10-nested-runner.md) | a runner inside a cancelled job claims another and saves its result | fixed |
| [job-30](job-30-cancel-fails-another-job.md) | cancelling one job fails another that writes from a pool | partly fixed |
| [other-11](other-11-gevent.md) | under gevent no renewal is sent | fixed |
| [again-01](again-01-failed-job-and-a-workers-thread.md) | a failed job's lease stays with a worker's thread | fixed |
| [again-02](again-02-unfenced-in-a-child.md) | `db.unfenced()` is ignored in a child | fixed |
| [again-03](again-03-lease-under-a-mock.md) | `db.lease` failed while `subprocess.Popen` was mocked | fixed |
| [again-04](again-04-block-in-a-forked-worker.md) | a block in a forked pool worker handed no lease to a spawned process | fixed |
| [again-05](again-05-forked-initializer.md) | a forked pool's initializer is not fenced | fixed |
| [again-06](again-06-thread-of-a-forked-child.md) | a forked child's thread is never let go | fixed |
| [again-07](again-07-spawned-process-escapes.md) | a spawned process escapes its fence | fixed |
| [fences-01](fences-01-pool-callbacks.md) | a pool's callbacks save after the lease is lost | fixed |
| [fences-02](fences-02-work-of-a-process-pool.md) | a process pool's work hands no lease on | fixed |
| [fences-03](fences-03-os-system-cannot-be-pickled.md) | `os.system` cannot be pickled after a lease | fixed |
| [fences-04](fences-04-program-of-a-forked-child.md) | a forked child's program is refused after the block has returned | fixed |
| [fences-05](fences-05-program-gets-every-lease.md) | a program that is started outside any block gets every open lease | fixed |
| [fences-08](fences-08-missed-by-the-wrappers.md) | ways to start work that the wrappers miss | fixed |
| [fences-09](fences-09-missing-deadline-file.md) | a missing deadline file frees a block's program | fixed |
| [fences-10](fences-10-break-just-before-the-end.md) | a block that raises `LeaseLost` at its end has freed its work | fixed |
| [fences-11](fences-11-failed-job-and-shared-pool.md) | a job that raises has a shared pool refuse the next job's writes | fixed |
| [fences-12](fences-12-block-ends-in-an-outage.md) | a job's block that ends in an outage never lets its work go | fixed |
| [fences-13](fences-13-write-that-blocks-a-jobs-end.md) | a write that blocks a runner's loop as a job ends waits two minutes | fixed |
| [fences-14](fences-14-sandboxes-share-a-name.md) | sandboxes that start together share one holder's file | fixed |
| [fences-15](fences-15-orphan-of-another-user.md) | another user's program passes a lost lease once the holder has exited | partly fixed |
| [fences-16](fences-16-holders-file-cannot-be-written.md) | a full `/dev/shm` ends a process's leases, and fails its jobs | fixed |
| [fences-17](fences-17-job-starts-again-after-anothers-loss.md) | a job starts again because a process above its runner lost a lease | partly fixed |
| [fences-18](fences-18-orphan-after-a-forgotten-loss.md) | a lost block's orphan with no variables can write once the loss is forgotten | fixed |
| [fences-19](fences-19-exec-forgets-losses.md) | a holder that calls `exec` and takes a lease frees its unlabelled programs | fixed |
| [fences-20](fences-20-loop-blocked-past-a-jobs-end.md) | a write on a loop that is blocked from a job's end until its deadline waits two minutes | fixed |
| [fences-21](fences-21-orphan-of-a-holder-that-has-exited.md) | an orphan loses its way to an outer holder when the inner one exits | fixed |
| [forks-01](forks-01-popen-is-a-partial.md) | a block's programs are not fenced if `Popen` has been replaced | fixed |
| [forks-02](forks-02-system-was-mocked.md) | `os.system` stays unfenced after a mock | fixed |
| [forks-03](forks-03-fake-popen.md) | a fake `Popen` raises inside a block | fixed |
| [handed-01](handed-01-generator-given-to-a-pool.md) | A generator that is given to `Pool.map` or `Pool.imap` is not fenced | fixed |
| [handed-02](handed-02-system-in-a-spawned-worker.md) | `from os import system` is not fenced in a spawned worker | fixed |
| [handed-03](handed-03-cleared-environment-escapes.md) | `env -i` escapes a block's fence unless the holder's `subprocess` starts it | partly fixed |
| [handed-04](handed-04-break-out-of-an-async-generator.md) | After `break` out of an async generator with a lease, the caller cannot write | no fix can exist |
| [handed-05](handed-05-unfenced-pool-in-a-child.md) | In a block's program, `db.unfenced()` does not reach pools or threads | fixed |
| [handed-06](handed-06-pool-method-bound-early.md) | A pool's method that was looked up before the first lease hands on no fence | fixed |
| [handed-07](handed-07-inner-loss-binds-outer-threads.md) | Another lease's `LeaseLost` has a block's threads refused for good | fixed |
| [handed-08](handed-08-wrappers-change-programs.md) | Three programs work until they take a lease | fixed |
| [handed-09](handed-09-thread-inherits-the-context.md) | With `thread_inherit_context`, a block's thread is refused after a normal release | fixed |
| [handed-10](handed-10-releases-and-writes-deadlock.md) | Releases and other threads' writes wait for each other for 30 s | fixed |
| [handed-11](handed-11-joblib-keeps-the-first-lease.md) | A job that raises fails the next job that uses `joblib.Parallel` | fixed |
| [handed-12](handed-12-block-spoils-a-commands-marker.md) | A Python block under `lock` lets the command's later `env -i` steps past the fence | fixed |
| [closing-02](closing-02-generator-from-a-thread.md) | a generator that a block's thread gives to a pool is not fenced | fixed |
| [closing-03](closing-03-first-write-after-break.md) | the first write after `break` out of an async generator that holds a lease is refused | listed with another bug |
| [wraps-03](wraps-03-tracer-after-a-lease.md) | a tracer that is turned on after a lease breaks thread pools | fixed |
| [lead-31](lead-31-command-taken-for-options.md) | in a lease's block, an `os.system` command that starts with `-` is taken for the shell's options | fixed |
| [shift-02](shift-02-gevent-runner-starts-no-command.md) | under gevent, a runner can start no command | fixed |
| [dusk-04](dusk-04-lease-keyerror-for-unregistered-patch.md) | `db.lease` raises `KeyError` if a module outside `sys.modules` has replaced `threading.Thread` | fixed |
| [seal-03](seal-03-block-ended-at-exit-unfences.md) | a block that ends while Python is finalizing lets its programs go | fixed |
| [coda-02](coda-02-unconfirmed-release-unfences.md) | a release that is not confirmed lets a broken lease's work go | fixed |
| [job-54](job-54-signal-leaves-a-thread-in-its-block.md) | a thread stays in a block if a signal's handler raises as that ends | fixed |
| [labels-01](labels-01-threads-that-start-unseen.md) | a thread that a lost block started unseen writes once the loss is forgotten | fixed |
| [labels-02](labels-02-thread-escapes-by-its-own-lease.md) | a lost block's thread saves once it takes a lease of its own | fixed |
| [lead-18](lead-18-block-writes-to-another-store.md) | a block writes to another store after its lease is lost | fixed |
| [leaving-01](leaving-01-signal-before-a-block-hears-of-its-end.md) | a signal's handler can still keep a block open, through an `ExitStack` or by raising twice | open |
| [loss-87](loss-87-greenlet-of-a-lost-block.md) | a greenlet of a lost block writes once the loss is forgotten | fixed |
| [loss-88](loss-88-signal-as-unfenced-ends.md) | a thread stays unfenced if a signal's handler raises as `db.unfenced()` ends | fixed |
| [rows-02](rows-02-dead-holders-file-is-dropped.md) | a dead holder's orphans are unfenced once a machine has 1,000 holders' files | fixed |
| [tide-06](tide-06-cancelled-job-writes-through-its-lock.md) | a cancelled job's thread goes on saving with `lease.put` | fixed |
| [spar-01](spar-01-runner-of-a-lost-block-fails-jobs.md) | a runner whose thread a lost block started fails every job that writes | fixed |
| [dune-01](dune-01-renewers-start-raises.md) | `db.lease` raises whatever the start of its renewer does | fixed |
| [dune-04](dune-04-faked-date-costs-a-lease.md) | a program that fakes its date loses its leases | fixed |
| [firth-05](firth-05-holders-worker-is-refused.md) | a worker that has held a lease is refused once the script that started it exits | fixed |
| [firth-06](firth-06-old-holders-program-is-refused.md) | a program is refused once the holder of 0.3.0 that started it exits | fixed |
| [isle-05](isle-05-gevent-links-escape.md) | gevent's callbacks of a lost block write once the loss is forgotten | fixed |
| [oxbow-04](oxbow-04-forgetting-refuses-unrelated-greenlets.md) | forget_lost_leases()` refuses unrelated plain greenlets for good | fixed |
| [oxbow-06](oxbow-06-older-sandboxed-program-escapes.md) | a program that was started outside every block, and cannot see its holder's file, is not fenced | fixed |
| [cairn-01](cairn-01-program-started-at-exit-is-refused.md) | a program that an exit handler starts is refused after a lease that ended well | fixed |

## Taking, renewing and releasing leases

| Id | Bug | State |
|---|---|---|
| [wrong-29](wrong-29-write-after-slow-handshake.md) | a holder's write left after its TTL | fixed |
| [job-07](job-07-old-place-cleared.md) | clearing the old place after a move gives a lease two holders | fixed |
| [job-13](job-13-deleted-heartbeat.md) | a deleted heartbeat lets a second holder start at once | fixed |
| [hang-10](hang-10-slow-listing.md) | when listings take 6 s, a dead runner's job never restarts | fixed |
| [other-06](other-06-takeover-after-a-host-dies.md) | takeover after a host dies | fixed |
| [lead-28](lead-28-async-stream-after-a-fork.md) | in a forked child, an async stream or lease from before the fork waits | fixed |
| [ledger-02](ledger-02-covered-lock-exits-6.md) | `lock` exits 6 though the lease covered all of the work | fixed |
| [standin-10](standin-10-slow-replies-starve-a-holder.md) | a holder whose replies are slow never catches up | fixed |
| [scribe-08](scribe-08-break-saved-but-lock-kept.md) | a break settles as saved, but the hung holder keeps the lock | fixed |
| [final-21](final-21-lease-ended-by-del.md) | a script whose `__del__` ends a lease can hang at exit | fixed |
| [renewer-07](renewer-07-jobs-that-compute-later-start-twice.md) | jobs start twice if hundreds wait at first and then all compute | fixed |
| [heartbeats-02](heartbeats-02-releases-take-quadratic-time.md) | releasing thousands of leases together takes quadratic time | fixed |
| [sweep-01](sweep-01-a-sweeper-misses-an-outage.md) | a sweeper that missed an outage ends a sound runner's job | fixed |
| [sweep-02](sweep-02-every-sweeper-dies.md) | a dead holder's lease ends late if every sweeper dies with it | fixed |
| [hang-35](hang-35-stalled-watch-keeps-upkeep.md) | a process with a blocked loop keeps the lease for upkeep | fixed |
| [hang-41](hang-41-a-missing-heartbeat-gives-412.md) | where a missing key gives 412, a lease with a deleted heartbeat never ends | fixed |
| [hang-48](hang-48-child-forked-in-a-block.md) | a child that was forked in a block exits with 1 from `sys.exit(0)` | fixed |
| [job-42](job-42-runners-that-left-keep-their-seats.md) | runners that have exited keep a steady one from sweeping | fixed |
| [job-48](job-48-a-deleted-heartbeat-on-minio.md) | on MinIO, a deleted heartbeat gives a lease two holders | fixed |
| [job-52](job-52-own-downloads-cost-a-lease.md) | on a slow link, a runner's own downloads cost its lease | fixed |
| [job-53](job-53-signal-leaves-a-lease-renewed.md) | a lease is renewed for ever if a signal's handler raises as its block ends | fixed |
| [job-58](job-58-run-of-breaks.md) | a run of breaks costs a holder a lease that nobody broke | fixed |
| [loose-04](loose-04-late-takeovers-under-faults.md) | while half of all requests fail, about one takeover in a hundred is late | open |
| [reef-07](reef-07-old-seats-relieve-new-runners.md) | brief runners of 0.3.0 keep a dead holder's lease from ending | fixed |
| [stalls-01](stalls-01-waits-overrun-in-an-outage.md) | in an outage, `job wait -w` and `lock -w` outlast their limit | partly fixed |
| [ticks-01](ticks-01-one-error-ends-all-renewals.md) | one unexpected error stops a process from renewing new leases | fixed |
| [ticks-02](ticks-02-two-locks-in-both-orders.md) | the blocks' lock and the renewer's are taken in both orders | fixed |
| [tide-08](tide-08-lock-in-an-outage-of-17-s.md) | `lock` stops its command in an outage of 16 to 18 s | fixed |
| [tide-11](tide-11-regained-lock-has-another-generation.md) | `break_lease(generation=...)` misses a lock that a job has regained | fixed |
| [spar-03](spar-03-lock-in-a-block.md) | `lock` inside a Python lease's block stops its command in an outage of 17 s | fixed |
| [cove-01](cove-01-repeated-break-finds-nothing.md) | a break by generation cannot be finished | fixed |
| [cove-07](cove-07-broken-job-is-resumed.md) | a runner takes back a job's lease that has just been broken | fixed |
| [firth-08](firth-08-short-wait-on-a-slow-bucket.md) | `lock -w 1` on a free lease exits 7 if the bucket is slow | fixed |
| [sweep-03](sweep-03-seats-outside-the-budget.md) | every runner reads the sweepers' seats every 2 s, outside the poll budget | fixed |
| [sweep-04](sweep-04-break-hides-a-renewal.md) | on MinIO, a break can hide a renewal from watchers | fixed |
| [sweep-05](sweep-05-error-ends-renewals.md) | an unexpected error ends a heartbeat's renewals for good | fixed |
| [inlet-04](inlet-04-release-waits-for-a-burst.md) | a lease's release and a small put wait for their process's earlier burst | a stated limit |
| [inlet-05](inlet-05-short-wait-leaves-a-grant.md) | under heavy throttling, `lock -w 1` gives up on a free lease and leaves its grant open | fixed |
| [pond-03](pond-03-short-wait-before-a-grant.md) | lock -w 1` takes 27 s if an outage begins just before its grant is sent | fixed |
| [order-01](order-01-late-grant-ends-an-endless-wait.md) | one late grant ends a wait that has no limit | fixed |
| [review-03](review-03-takeover-under-a-standing-clock.md) | a lease that was taken over under a standing clock passes for one that ended in time | fixed |
| [fir-05](fir-05-takeover-under-a-standing-then-fast-clock.md) | a takeover under a standing clock passes for a release, if that clock then gains time | fixed |

## The renewer, and runners that block

| Id | Bug | State |
|---|---|---|
| [job-10](job-10-call-keeps-the-gil.md) | a call that keeps the GIL costs its job the lease | fixed |
| [hang-17](hang-17-blocked-event-loop.md) | blocked event loop | fixed |
| [ledger-04](ledger-04-saturated-host-restarts-jobs.md) | a runner whose jobs saturate its core loses their leases | fixed |
| [standin-01](standin-01-series-of-gil-calls.md) | a series of calls that keep the GIL starts a job twice | fixed |
| [standin-03](standin-03-mark-dropped-when-runner-wakes.md) | a job that keeps the GIL past its timeout starts beside itself | fixed |
| [standin-04](standin-04-neighbour-failed-as-timeout.md) | a job is timed out for a neighbour that kept the GIL | fixed |
| [standin-05](standin-05-hung-runner-keeps-other-jobs.md) | a runner that hangs with the GIL keeps its other jobs | fixed |
| [standin-07](standin-07-exec-keeps-dead-job.md) | a stand-in keeps the job of a runner that has called `exec` | fixed |
| [standin-08](standin-08-a-process-for-each-work-call.md) | dismissed stand-ins pile up | fixed |
| [standin-09](standin-09-zombies-under-pid-1.md) | as process 1, each `db.work` call leaves a zombie | fixed |
| [standin-11](standin-11-cancel-during-gil-call.md) | cancelling a job that keeps the GIL lets the next under its limit start beside it | fixed |
| [standin-12](standin-12-none-on-conda.md) | a runner on conda-forge's Python has no stand-in | fixed |
| [wraps-01](wraps-01-stand-in-beats-own-renewals.md) | the stand-in makes its own runner's renewals fail | fixed |
| [wraps-02](wraps-02-sole-job-timed-out-for-a-neighbour.md) | a runner's only job is timed out when another thread keeps the GIL | partly fixed |
| [owed-06](owed-06-no-stand-in-under-outer-proc.md) | in a PID namespace that sees the outer /proc, a runner has no stand-in | fixed |
| [wraps-05](wraps-05-outage-spares-the-blocker.md) | after an outage, an async job that blocks its loop is not timed out, and its runner's jobs start again | fixed |
| [shift-01](shift-01-stand-in-too-late-for-a-lock.md) | the stand-in is too late for a job's lock | fixed |
| [shift-03](shift-03-stand-in-too-late-when-throttled.md) | on a throttled bucket the stand-in is too late, and jobs start again | fixed |
| [relief-01](relief-01-blocked-job-never-ends.md) | after an outage, an async job with a timeout and a retry stays running for good | fixed |
| [relief-02](relief-02-lock-outlasts-its-job.md) | the stand-in lets a job go but keeps its lock | fixed |
| [relief-03](relief-03-stand-in-keeps-a-strangers-lock.md) | a stand-in keeps the lock of a dead runner that had the same process id | fixed |
| [relief-05](relief-05-short-cut-costs-a-starved-runner.md) | a short outage of its own can cost a starved runner its jobs | fixed |
| [renewer-01](renewer-01-heartbeat-dropped-too-soon.md) | after an outage, a job that blocks its runner makes jobs start again | fixed |
| [renewer-02](renewer-02-write-waits-for-a-useless-renewer.md) | after an outage, a blocking write waits for ever for a renewer that cannot renew | fixed |
| [renewer-03](renewer-03-mark-dropped-after-a-lapse.md) | after an outage, a retry starts beside a cancelled thread that keeps the GIL | partly fixed |
| [renewer-04](renewer-04-neighbours-gil-counts-to-a-timeout.md) | a callable is timed out for a neighbour that kept the GIL | fixed |
| [renewer-05](renewer-05-blocked-loop-delays-timeouts.md) | a blocked loop delays the timeouts of an async runner | fixed |
| [renewer-06](renewer-06-renewer-starved-in-a-container.md) | in a control group, a runner's jobs starve its renewer | fixed |
| [renewer-08](renewer-08-busy-threads-on-a-crowded-machine.md) | dozens of busy threads on a crowded machine cost a Python process its leases | partly fixed |
| [job-51](job-51-hung-runner-keeps-its-other-jobs.md) | a runner that hangs keeps its other jobs | open |
| [stalls-15](stalls-15-renewer-starts-too-late.md) | threads that are already busy starve the start of the renewer | fixed |
| [wake-03](wake-03-ended-command-starts-again.md) | a command that has ended in a hung runner starts again | fixed |
| [wrong-43](wrong-43-blocking-job-saves-past-its-timeout.md) | a job that blocks its loop saves its result past its timeout | fixed |
| [cove-02](cove-02-dead-renewer-ends-a-mark.md) | a retry starts beside timed-out code once the renewer dies | fixed |
| [cove-03](cove-03-paused-runner-keeps-a-mark.md) | a paused runner keeps a timed-out job's turn from the fleet | fixed |
| [cove-09](cove-09-work-returns-and-ends-a-mark.md) | a limit is exceeded once `db.work` returns beside a thread that the renewer timed out | fixed |
| [dune-03](dune-03-stand-in-cannot-save.md) | a hung runner keeps an ended command's job if the stand-in cannot save its end | fixed |
| [dune-05](dune-05-renewer-is-an-adopted-child.md) | a holder that adopts orphans never finishes waiting for all of its children | open |
| [dune-06](dune-06-stand-in-fails-a-signalled-job.md) | a signal to a hung runner's whole service fails its command | fixed |
| [dune-08](dune-08-mark-is-not-taken-again.md) | after a pause, code that was timed out from outside is not counted | fixed |
| [ci-14](ci-14-blocked-write-was-not-refused.md) | a blocked job's write was once not refused after a takeover | fixed |
| [sound-03](sound-03-denial-hides-a-deleted-heartbeat.md) | where a missing key gives 403, a blocked job's write hangs after a takeover | fixed |
| [blame-01](blame-01-sole-async-job-blamed-for-the-program.md) | a runner's only async job is timed out when the program blocks the loop | fixed |
| [gap-01](gap-01-wrapped-async-job-blamed-for-the-program.md) | an async job behind a plain function is timed out when the program blocks the loop | fixed |

## Commands under a lease

| Id | Bug | State |
|---|---|---|
| [job-34](job-34-ctrl-c-under-lock.md) | Ctrl-C under `lock` lets the calling script go on | fixed |
| [hang-16](hang-16-traced-job.md) | traced job | fixed |
| [final-03](final-03-ctrl-c-under-two-locks.md) | Ctrl-C misses a command under two locks | fixed |
| [runners-02](runners-02-lock-invents-a-ctrl-c.md) | at a terminal, `lock` acts on a Ctrl-C that nobody pressed, or that was not for it | fixed |
| [fences-22](fences-22-holder-wipes-a-keepers-mark.md) | a daemon outlives its keeper if its command has taken a lease in Python | fixed |
| [heartbeats-01](heartbeats-01-full-disk-freezes-at-once.md) | a disk that is full for a moment freezes all of a runner's commands | fixed |
| [job-55](job-55-lock-after-git-clean.md) | `lock` exits with 9 after its command has run | fixed |
| [job-56](job-56-lock-after-its-installation-is-removed.md) | `lock` ends in a traceback if its command removes the installation | fixed |

## Jobs' order, dependencies and limits

| Id | Bug | State |
|---|---|---|
| [wrong-20](wrong-20-one-and-true.md) | the arguments `1` and `true` count as the same job | fixed |
| [wrong-35](wrong-35-job-shows-no-queue.md) | a job that its definition puts in a queue is shown with none | fixed |
| [job-01](job-01-limit-by-long-number.md) | one job's `limit_by` number ends every runner | fixed |
| [job-06](job-06-large-dependants.md) | a job with 1,600 large dependants ends three runners, and is lost | fixed |
| [job-12](job-12-date-behind-prunes.md) | a job that ends under a date that is behind is pruned | fixed |
| [job-15](job-15-branch-raises-limit.md) | an old branch raises a limit, and a lowered one misses earlier jobs | fixed |
| [job-16](job-16-branch-ignores-paused-queue.md) | a branch runs a job whose queue is paused | fixed |
| [job-18](job-18-cancelled-deploy-revived.md) | a filtered retry runs a deploy that a person cancelled | fixed |
| [job-19](job-19-report-before-retried-shard.md) | a report runs beside or before its retried shard | fixed |
| [job-20](job-20-lost-job-ends-done.md) | a `lost` build ends `done` after its cleanup has run | fixed |
| [job-21](job-21-retry-since.md) | `job retry --since` misses a job that a long dependency has just cancelled | fixed |
| [job-22](job-22-retry-drops-delay.md) | a delayed job that is retried with its dependency runs at once | fixed |
| [job-23](job-23-order-under-a-limit.md) | under a `limit`, a job from a checkout that is behind overtakes an earlier one | fixed |
| [job-24](job-24-new-limit-misses-a-claim.md) | two jobs run under a new `limit = 1` | fixed |
| [job-35](job-35-released-jobs-priority.md) | jobs that one job releases start against their priority | fixed |
| [job-36](job-36-delay-cut-short.md) | a delay of 3 s ends after 2.2 s | fixed |
| [hang-14](hang-14-key-under-jobs.md) | a failed `expect` on a user's key under `jobs/hold/` is retried for ever | fixed |
| [other-04](other-04-after-running-shards.md) | after running shards | fixed |
| [other-05](other-05-limit-on-a-busy-job.md) | setting a limit on a busy job ends the runner | fixed |
| [dates-03](dates-03-submitted-delay-under-a-date-behind.md) | a delay that is submitted while the bucket's date is behind is cut short | fixed |
| [scribe-07](scribe-07-apply-exits-7-after-saving.md) | `apply` exits 7 after its commit is saved | fixed |
| [job-39](job-39-large-submission-out-of-order.md) | the jobs of a large submission start in the order of their ids | fixed |
| [job-62](job-62-new-job-inherits-a-place.md) | a new job takes the place in line of a deleted one | fixed |
| [tide-02](tide-02-dependent-beside-a-thread.md) | a job starts beside its cancelled dependency's thread | fixed |
| [tide-03](tide-03-cancel-reaches-some-dependents.md) | a cancel reaches only 2,000 dependents, and a retry runs the rest | fixed |
| [tide-09](tide-09-limit-by-spelling.md) | `limit_by` takes 1 and 1.0 for different groups | fixed |
| [runs-01](runs-01-stopped-runner-leaves-no-mark.md) | jobs start beside a thread that outlives a stopped runner | fixed |
| [runs-02](runs-02-new-limit-misses-stragglers.md) | a new limit does not count the thread of a job that has ended | fixed |
| [loch-01](loch-01-rewind-misses-a-skipped-job.md) | a rewind left a job that had been skipped as it was submitted | fixed |
| [loch-02](loch-02-since-misses-a-cancel.md) | since` missed a job that was cancelled between its attempts | fixed |
| [loch-03](loch-03-saved-cancel-is-unavailable.md) | a saved `cancel` or `retry` raised `Unavailable` | fixed |
| [loch-04](loch-04-jobs-are-dated-early.md) | jobs are dated up to 2 s early, so `--since` misses them | fixed |
| [loch-05](loch-05-pending-job-deleted-under-a-commit.md) | a commit that submits a pending id is saved with no job, if that one is deleted first | fixed |
| [juniper-02](juniper-02-rewind-to-a-rewind-leaves-a-job.md) | a rewind to an earlier rewind left a job whose records it undid | fixed |
| [larch-02](larch-02-resubmission-starves-a-transaction.md) | a slow transaction that submitted pending ids again failed beside a runner | fixed |
| [pine-01](pine-01-numbered-jobs-starve-a-transaction.md) | transactions that numbered their jobs from a counter did not take turns | fixed |
| [pine-02](pine-02-resubmission-ignores-its-timeout.md) | a far writer that submitted failing jobs again ignored its timeout | fixed |
| [pine-04](pine-04-lost-submission-makes-an-empty-commit.md) | a transaction that lost the race for its job's id made an empty commit | fixed |
| [group-01](group-01-a-retried-job-supersedes-itself.md) | a job that supersedes its own group, and is retried, is announced as cancelled | fixed |

## Schedules and triggers

| Id | Bug | State |
|---|---|---|
| [job-14](job-14-branch-starts-schedule.md) | one `work` on a branch starts its schedule in production | fixed |
| [job-26](job-26-paused-schedule-reapplied.md) | a paused schedule runs again after it is removed and applied again | fixed |
| [job-27](job-27-change-of-timezone.md) | a change of zone silences a frequent schedule for hours | fixed |
| [job-37](job-37-zone-in-the-wrong-case.md) | a zone's name in the wrong case stops its schedule on Linux | fixed |
| [hang-33](hang-33-schedule-of-one-word.md) | a schedule of one or two words ends in `IndexError` | fixed |
| [lead-08](lead-08-odd-clock-changes.md) | a schedule loops for ever, or skips slots, where clocks change oddly | fixed |
| [slots-01](slots-01-slot-before-a-change-of-clocks.md) | the slot before a mark is wrong at a change of clocks, for six fields | fixed |
| [job-44](job-44-no-chores-during-the-last-job.md) | a runner submits no slots during its last job | fixed |
| [job-45](job-45-runners-leave-with-a-slot-due.md) | throw-away runners leave while a slot is due | fixed |
| [job-46](job-46-a-runner-misses-the-slot-just-past.md) | a runner that starts at a slot's time exits without it | fixed |
| [job-47](job-47-lost-slot-wakes-beside-the-next.md) | a lost slot is woken beside the next one | fixed |
| [job-60](job-60-slots-beside-a-timed-out-thread.md) | slots start beside a timed-out thread | fixed |
| [tide-10](tide-10-slot-beside-a-retried-one.md) | a slot starts beside an older one that was retried | fixed |
| [wake-02](wake-02-job-taken-for-a-slot.md) | a lost job with an id like a slot's is killed half done | fixed |
| [wrong-52](wrong-52-toml-rounds-arguments.md) | a schedule's argument is rounded | fixed |
| [cove-06](cove-06-timestamp-taken-for-a-slot.md) | a lost job whose id is a timestamp is killed half done | fixed |
| [cove-11](cove-11-deleted-slot-hides-its-code.md) | a slot starts beside the thread of one that was deleted | fixed |
| [job-67](job-67-step-longer-than-its-field.md) | `*/90 * * * *` is accepted, and runs every 60 minutes | fixed |
| [job-68](job-68-old-branch-removes-a-schedule.md) | `apply --yes` in an old branch removes a schedule and a limit | fixed |
| [maple-10](maple-10-an-id-passes-for-a-triggers-own.md) | a trigger misses the writes of another job whose id begins like its own job's | fixed |

## Jobs' output and secrets

| Id | Bug | State |
|---|---|---|
| [loss-43](loss-43-move-loses-output.md) | jobs that end around a move lose their shared output | fixed |
| [loss-44](loss-44-move-false-404s.md) | after false 404s, `move` exits 0 without a job's output | fixed |
| [loss-45](loss-45-recover-loses-output.md) | a store recovered from a backup has lost its jobs' output | fixed |
| [loss-46](loss-46-slow-reader-cuts-output.md) | shared output lacks its end when the runner's standard error is read slowly | fixed |
| [loss-47](loss-47-output-lost-in-outage.md) | a job that fails in an outage never uploads its output | fixed |
| [loss-48](loss-48-tee-killed.md) | a job that logs through `tee` lacks the end of its output | fixed |
| [wrong-03](wrong-03-output-without-a-checksum.md) | one flipped bit changes a job's output | fixed |
| [leak-01](leak-01-secret-in-failure-text.md) | a runner's secret reaches the log in a failure's text | fixed |
| [leak-02](leak-02-escaped-secrets.md) | escaped passwords, and the one in a URL, are shared unmasked | partly fixed |
| [leak-15](leak-15-secret-in-a-job.md) | a secret in a job's arguments or output cannot be erased | fixed |
| [hang-18](hang-18-unread-standard-error.md) | a job waits for ever if nobody reads its runner's standard error | partly fixed |
| [runners-01](runners-01-stalled-reader-at-exit.md) | a runner that ends drops the output that a stalled reader has yet to take | fixed |
| [runners-05](runners-05-tee-on-a-named-pipe.md) | `tee` on a named pipe is killed before it has passed a job's output on | partly fixed |
| [runners-07](runners-07-slow-reader-of-brief-jobs.md) | brief jobs do not wait for a slow reader, and their output is dropped | fixed |
| [known-02](known-02-listings-hide-an-output.md) | a backup or a move lacks the output that every listing hides | fixed |
| [plain-05](plain-05-output-dropped-without-threads.md) | a job's output is dropped while no thread can be started | fixed |
| [hull-01](hull-01-erasure-leaves-deleted-output.md) | after a recovery onto a backup, an erasure leaves a deleted job's output | fixed |
| [hull-04](hull-04-output-left-in-a-backup.md) | a refused recovery's advice leaves jobs' output behind | fixed |
| [leak-18](leak-18-passwords-in-connection-strings.md) | shared output shows passwords in ordinary connection strings | fixed |
| [loss-90](loss-90-recovery-lacks-hidden-output.md) | `recover --to` lacks the output that listings hide | fixed |
| [pier-01](pier-01-escaped-passwords.md) | a password with a doubled quote or a leading brace is shown | fixed |
| [stalls-02](stalls-02-following-output-gives-up.md) | `job logs -f` gives up in an outage | fixed |
| [dune-02](dune-02-outbox-holds-up-the-end.md) | a runner's end waits a timeout for each job whose output is unsent | fixed |
| [gale-02](gale-02-job-deleted-during-a-backup.md) | a backup lacks the output of a job that is deleted while it runs | fixed |
| [gale-03](gale-03-recovery-in-place-keeps-erased-output.md) | after a rollback, a recovery in place keeps an erased job's output | fixed |
| [holm-04](holm-04-recovery-needs-a-delete.md) | a recovery in place cannot land while deletes are denied | fixed |
| [holm-06](holm-06-backup-never-ends-beside-deleted-jobs.md) | `backup` and `move` do not end while jobs keep being deleted | fixed |
| [ness-06](ness-06-move-leaves-late-output.md) | a move leaves behind output that is sent late | fixed |
| [ness-07](ness-07-recovery-leaves-late-output.md) | recover --output-from` leaves out output that was late or cut short | fixed |
| [tarn-01](tarn-01-late-output-fails-a-backup.md) | late output that came during a backup failed it | fixed |
| [kauri-02](kauri-02-notice-replaces-copied-output.md) | a backup's notice replaces output that another backup has copied | fixed |
| [kauri-03](kauri-03-end-without-its-chunks.md) | a backup takes an output's end for the whole output | fixed |
| [job-66](job-66-half-a-character-in-fail.md) | half a character in `fail` costs a job its result | fixed |
| [other-54](other-54-output-glued-to-the-log.md) | a job's output is glued to the runner's JSON log | fixed |
| [used-01](used-01-garbled-listing-drops-output.md) | a copy silently lacks output whose name one listing garbled | fixed |

## Running a job, and its verdict

| Id | Bug | State |
|---|---|---|
| [loss-28](loss-28-exit-taken-for-timeout.md) | a job that exited 0 in time is recorded as timed out, and runs again | fixed |
| [loss-29](loss-29-empty-result.md) | a job with a result file of 0 bytes is done with nothing saved | fixed |
| [loss-30](loss-30-result-swept-away.md) | a job whose result was cleaned out of the temporary folder is done with nothing saved | fixed |
| [loss-31](loss-31-job-writes-to-other-store.md) | a job of `-C staging work` writes to the store that `BUCKETLOG_DIR` names | fixed |
| [job-03](job-03-result-raises.md) | a generator in a result ends the runner | fixed |
| [job-04](job-04-listener-ends-runner.md) | a listener's error ends the runner | fixed |
| [job-05](job-05-short-of-files.md) | a runner that is short of file descriptors exits, and kills its jobs | fixed |
| [job-08](job-08-own-status-taken-for-signal.md) | during a drain, a job's own exit 129 is taken for a signal, and it runs again | fixed |
| [job-09](job-09-thread-overlaps-retry.md) | a timed-out thread runs beside its retry, even under `limit = 1` | fixed |
| [job-11](job-11-script-reruns-on-import.md) | a module that does its work on import runs again and again | fixed |
| [job-17](job-17-nested-worktree.md) | `work` in a nested worktree runs the outer folder's definitions | fixed |
| [job-29](job-29-outage-fails-a-call.md) | an outage fails a job that is inside a call | fixed |
| [job-31](job-31-install-under-a-runner.md) | `pip install` under a runner fails or loses its jobs | fixed |
| [job-32](job-32-hangup-counted-twice.md) | a closed terminal counts as two signals, and running work is killed | fixed |
| [job-33](job-33-drain-counted-as-signal.md) | after `runner drain`, one SIGTERM kills the running job | fixed |
| [hang-15](hang-15-full-disk-keeps-job.md) | on a full disk a job stays running, past its timeout and `job cancel` | partly fixed |
| [hang-31](hang-31-closed-streams.md) | with its standard streams closed, a program's `db.work` never returns | fixed |
| [final-01](final-01-ctrl-c-beside-a-slow-reader.md) | Ctrl-C beside a slow reader drops the results of finished jobs | fixed |
| [lead-09](lead-09-function-drops-settings.md) | a function given to `db.work` drops the file's settings for its name | fixed |
| [lead-15](lead-15-folder-name-not-utf-8.md) | a runner in a folder whose name is not UTF-8 spends every job's attempts | fixed |
| [runners-03](runners-03-stop-during-upload.md) | a stop while a finished job's output is uploading makes the job run again | partly fixed |
| [runners-04](runners-04-lock-work-reruns.md) | under `lock -- bucketlog work`, a job that fails by itself in a drain runs again | fixed |
| [runners-06](runners-06-upload-before-regain.md) | a job that ends in an outage starts twice if its output is slow to upload afterwards | fixed |
| [runners-08](runners-08-interrupt-in-the-grace.md) | interrupting `db.work` in a filter's grace makes a finished job run again | fixed |
| [apis-02](apis-02-no-thread-fails-jobs.md) | a runner at its limit of threads fails jobs that never ran | fixed |
| [apis-03](apis-03-finished-job-dropped.md) | a brief shortage drops the result of a job that exited 0 | fixed |
| [standin-02](standin-02-retry-after-work-returns.md) | a retry starts beside its timed-out thread once `db.work` has returned | partly fixed |
| [standin-06](standin-06-helper-module-fails-the-job.md) | a helper module's set-up makes a missing library fail the job | fixed |
| [closing-01](closing-01-writes-after-a-timed-out-thread.md) | a program cannot write once `db.work` has left a timed-out thread | fixed |
| [plain-01](plain-01-job-at-process-limit.md) | a job that uses all its processes is frozen for ever | fixed |
| [plain-03](plain-03-full-disk-fails-a-function.md) | a function that has returned fails if the disk is full just then | fixed |
| [plain-04](plain-04-full-disk-freeze-counts.md) | a freeze for a full disk counts towards a job's timeout | fixed |
| [plain-06](plain-06-another-namespaces-proc.md) | in a PID namespace that sees the outer /proc, a job that exited 0 runs three times | fixed |
| [plain-02](plain-02-full-disk-loses-a-claim.md) | a disk that is briefly full loses jobs that never started | fixed |
| [wraps-04](wraps-04-uvloop-kills-jobs-that-print.md) | under uvloop, a job is killed by SIGPIPE when it prints a second time | fixed |
| [relief-04](relief-04-process-1-waits-for-its-stand-in.md) | in a runner that is process 1, a job that waits for all children never ends | open |
| [job-50](job-50-failed-imports-use-no-attempt.md) | a module that fails at an import runs more often than its attempts | fixed |
| [loss-71](loss-71-deleted-result.md) | a job whose result was deleted is done with nothing saved | fixed |
| [loss-89](loss-89-result-is-a-broken-link.md) | a job whose result is a broken link is done with nothing saved | fixed |
| [hang-52](hang-52-result-too-large-for-the-server.md) | a job whose result the server refuses as too large never ends | fixed |
| [stalls-07](stalls-07-function-job-sees-arguments.md) | a function job finds bucketlog's arguments in `sys.argv` | fixed |
| [wake-01](wake-01-missing-library-uses-attempts.md) | runners that lack a library use up a job's attempts | partly fixed |
| [cove-12](cove-12-tidy-job-fails.md) | a job fails if it prunes its workspace's empty folders, or sets its dates | fixed |
| [dune-07](dune-07-dates-hide-a-deleted-result.md) | a deleted result is taken for none if every date is then set | partly fixed |
| [jetty-02](jetty-02-lost-attempts-mark-blocks-the-next.md) | a lost attempt's mark keeps the next attempt from ending | fixed |
| [maple-07](maple-07-stopped-runner-saves-a-frozen-result.md) | a runner that was stopped saves the result that a freeze held back | fixed |
| [maple-08](maple-08-frozen-results-keep-committing.md) | each result that waits out a freeze makes a commit every 30 s | fixed |
| [maple-09](maple-09-a-job-with-writes-moves-the-store.md) | a job with `writes` can move the store | fixed |

## Runners' claims, clocks and outages

| Id | Bug | State |
|---|---|---|
| [job-25](job-25-paused-queue-returning-runner.md) | a runner that was cut off at its claim starts a job of a paused queue | fixed |
| [job-28](job-28-wrong-date-starts-early.md) | a wrong date at the bucket starts jobs early | fixed |
| [hang-27](hang-27-until-idle-after-a-rewind.md) | `work --until-idle` waits for a delayed job that a rewind has cancelled | fixed |
| [other-27](other-27-long-runner-name.md) | on MinIO, a runner with a long name was shown as silent | fixed |
| [lead-29](lead-29-runner-deaf-at-its-start.md) | a runner that starts in an outage ignores SIGTERM | fixed |
| [ledger-01](ledger-01-outage-fails-job-under-lock.md) | a caller that begins after an outage takes a job's lock | fixed |
| [dates-08](dates-08-fast-runner-delays-its-retries.md) | a runner whose date is fast starts its retries late | fixed |
| [large-03](large-03-job-lost-unstarted.md) | a job ends `lost` without ever running, though its runner lives | fixed |
| [claim-01](claim-01-unsent-claims-are-not-counted.md) | a slow runner keeps a job that it can never start, and spends its attempt | fixed |
| [buoy-08](buoy-08-finished-job-stays-running.md) | a runner that cannot reach `lineages/` keeps a finished job running | fixed |
| [job-40](job-40-throw-away-runners-end-no-lease.md) | throw-away runners never start a dead runner's job again | open |
| [job-41](job-41-a-dead-slot-starves-the-urgent-job.md) | a dead idle runner starves the most urgent job | fixed |
| [job-43](job-43-a-job-that-cannot-start-uses-up-runners.md) | a job that cannot start uses up every throw-away runner | fixed |
| [job-57](job-57-wrong-date-in-a-quiet-store.md) | in a quiet store, one wrong date started a delayed job early | fixed |
| [job-61](job-61-a-runner-exits-while-it-prunes.md) | a runner marks the hour's pruning, and exits before it has pruned | fixed |
| [reef-01](reef-01-many-priorities-slow-a-backlog.md) | a healthy fleet runs a backlog of many priorities slowly | fixed |
| [reef-02](reef-02-a-busy-runner-evicts-an-idle-one.md) | a busy runner keeps evicting a healthy idle one | fixed |
| [reef-06](reef-06-an-outage-keeps-a-finished-runner.md) | an outage keeps a finished runner for minutes | fixed |
| [reef-08](reef-08-until-idle-follows-a-schedule.md) | `--until-idle` never exits if a job ends just before its next slot | fixed |
| [ci-10](ci-10-slow-regaining-loses-jobs.md) | after an outage of writes, a runner regains its jobs too slowly | fixed |
| [cove-08](cove-08-wrong-date-vouches-for-itself.md) | the bucket's wrong date starts a delayed job early, once it has dated some commits | fixed |
| [cove-10](cove-10-runners-evict-one-another.md) | healthy runners evict one another after a recovery, or if they are far | fixed |
| [dune-09](dune-09-old-sweeper-takes-given-up-jobs.md) | beside runners of 0.3.0, a long outage of commits runs finished jobs again | fixed |
| [dune-10](dune-10-trial-passes-on-others-rounds.md) | in a busy store, a runner that cannot commit keeps its finished jobs | fixed |
| [isle-10](isle-10-failing-writes-keep-a-runner.md) | an outage of writes keeps a finished runner for three TTLs | fixed |
| [jetty-03](jetty-03-jobs-given-up-slowly.md) | a runner that alone cannot commit gives up its finished jobs a few at a time | fixed |
| [sound-02](sound-02-open-database-clears-the-doubt.md) | a database that has just seen the bucket's date jump lets a delayed job start early | fixed |
| [sound-05](sound-05-unread-spares-keep-ended-jobs.md) | on MinIO, a runner that can neither commit nor read `lineages/` keeps its ended jobs | fixed |
| [line-01](line-01-wait-in-line-fails-a-job.md) | a write that waits in line could fail a job in an outage | fixed |
| [spell-01](spell-01-renewals-do-not-prove-commits.md) | a job's write gives up while commits fail and renewals work | fixed |
| [spell-02](spell-02-long-outage-of-commits-alone.md) | a long outage of commits alone fails a job that writes | open |
| [alder-01](alder-01-runner-asks-for-ever.md) | a runner asks for ever what became of its claim | fixed |
| [spent-01](spent-01-write-hears-of-the-loss-first.md) | a job fails because its write hears of a lapse before its runner does | fixed |

## Erasure

| Id | Bug | State |
|---|---|---|
| [leak-08](leak-08-deleted-during-an-import.md) | a value deleted during a large import outlived its erasure | fixed |
| [leak-09](leak-09-post-beside-a-crowd.md) | beside a crowd of writers, an erased value stayed in its post | fixed |
| [leak-10](leak-10-oldest-segment-not-cut.md) | after false 404s, an erased value stayed in a segment | fixed |
| [leak-11](leak-11-erasure-in-the-checkout.md) | an erased value stayed in the checkout | fixed |
| [leak-12](leak-12-erasure-beside-a-follower.md) | beside a `follow`, an erased value stays in the checkout for 30 s | fixed |
| [leak-13](leak-13-forwarding-address.md) | after a move, an erased value stays in the old place's `head` | partly fixed |
| [leak-14](leak-14-refused-recovery.md) | an erased value stays in what a refused `recover` uploaded | fixed |
| [other-33](other-33-followers-take-turns-to-erase.md) | a machine's followers take turns to erase | fixed |
| [lead-26](lead-26-import-revives-erased.md) | an import that is under way brings an erased value back | fixed |
| [operator-03](operator-03-interrupted-import-keeps-an-erased-value.md) | an erased value stayed in what an interrupted import had left | fixed |
| [operator-04](operator-04-move-onto-backup-unpruned.md) | a `move` onto a backup puts erased values into the live store | fixed |
| [refused-02](refused-02-late-ring.md) | on SeaweedFS, `inbox/bell` is left after an erasure | fixed |
| [apis-04](apis-04-follower-stops-erasing.md) | a follower that was once short of a thread never erases again | fixed |
| [admin-07](admin-07-move-carries-an-erased-value.md) | a value that is erased during a move stays at the new place | fixed |
| [admin-03](admin-03-group-cache-keeps-erased-value.md) | an erased value stays in the cache of a shared checkout's other member | fixed |
| [admin-08](admin-08-slow-upload-pins-an-erased-value.md) | a slow large write keeps an erased attachment in the bucket | fixed |
| [admin-13](admin-13-erasure-blames-the-disk.md) | an erasure blames a disk that has room | fixed |
| [rescue-03](rescue-03-recover-to-a-left-place-revives-erased.md) | `recover --to` a place that the store had left puts erased values into the live store | fixed |
| [rescue-05](rescue-05-erasure-misses-a-rival-recovery.md) | an erasure leaves the value in the snapshot of a rival, interrupted `recover` | fixed |
| [closing-04](closing-04-lagging-recoverer-keeps-erased.md) | `recover --to` keeps erased values if its checkout slept through the erasure | fixed |
| [oncall-04](oncall-04-late-uploads-undo-an-erasure.md) | a snapshot, seal or merge that is under way uploads an erased value again | fixed |
| [oncall-01](oncall-01-erasure-overtakes-a-moves-copying.md) | a value that is erased while a move is copying stays at the new place | fixed |
| [oncall-02](oncall-02-job-deleted-during-a-move.md) | the output of a job that is deleted during a move stays at the new place | fixed |
| [oncall-07](oncall-07-move-back-after-a-recovery.md) | a move back, soon after a recovery, puts erased values into the live store | fixed |
| [marks-05](marks-05-move-back-to-a-place-a-recovery-closed.md) | a move back to a place that a recovery closed keeps erased values | fixed |
| [vault-09](vault-09-recover-to-keeps-old-posts.md) | `recover --to` leaves erased values in the inbox of a place that the store had left | fixed |
| [vault-01](vault-01-second-move-back-keeps-erased.md) | a second try of a move back makes erased values live | fixed |
| [vault-02](vault-02-unfinished-backup-keeps-erased.md) | after a recovery, an interrupted first backup keeps erased values | fixed |
| [vault-03](vault-03-unfinished-recovery-in-a-backup.md) | an interrupted `recover --to` a backup leaves erased values there for ever | fixed |
| [purge-02](purge-02-imports-manifest-passes-for-erased.md) | a recovery deletes the history since an erasure that had finished | fixed |
| [spares-16](spares-16-unanswered-spare-outlives-an-erasure.md) | a spare whose upload got no reply outlives an erasure | fixed |
| [post-01](post-01-paused-carrier-undoes-an-erasure.md) | a paused carrier uploads a neighbour's erased value | fixed |
| [post-02](post-02-findings-outlast-an-erasure.md) | a large commit's findings keep an erased value | fixed |
| [erasure-41](erasure-41-sync-beside-a-fold.md) | `sync` leaves an erased value while a neighbour folds | fixed |
| [hull-11](hull-11-killed-before-the-purge.md) | a recovery that is killed as it opens the store leaves erased values | fixed |
| [keel-10](keel-10-recovery-leaves-the-trail.md) | `recover --to` leaves the trail behind | fixed |
| [lead-23](lead-23-erased-values-in-kept-copies.md) | erased values stay in kept copies, and in a deleted checkout's cache | partly fixed |
| [leak-22](leak-22-undoing-revives-an-erased-value.md) | a rewind or a revert that is under way brings an erased value back | fixed |
| [leak-23](leak-23-overtaken-backup.md) | a backup that a move has overtaken puts erased values in the live store | fixed |
| [gale-07](gale-07-refused-recovery-keeps-a-head.md) | a paused recovery that is then refused leaves an erased value under `heads/` | fixed |
| [kyle-06](kyle-06-forked-child-pins-tables.md) | a child that is forked while another thread writes keeps an erased value | fixed |
| [rerun-02](rerun-02-lost-race-delays-erasure.md) | a recovery that was throttled, and lost a race, holds up erasure for ten minutes | fixed |
| [ness-02](ness-02-no-trail-after-an-erasure.md) | a recovery after an erasure makes other checkouts keep the erased value | fixed |
| [ness-08](ness-08-second-pass-leaves-late-uploads.md) | a second pass leaves late output, and late uploads from before a recovery | fixed |
| [tarn-03](tarn-03-second-pass-without-its-base.md) | a second pass after a recovery needs the erasure's manifest | partly fixed |
| [tarn-04](tarn-04-second-pass-takes-an-attachment.md) | a second pass deletes an attachment that only a kept `head` needs | fixed |
| [juniper-04](juniper-04-newcomer-leaves-erased-values-in-the-cache.md) | a checkout that joined after an erasure left the value in its machine's cache | fixed |
| [nutmeg-04](nutmeg-04-rehearsal-stands-for-the-stores-purge.md) | a rehearsal's purge of the cache stood for the store's | fixed |
| [used-02](used-02-finished-move-back-keeps-erased.md) | a recovery that finishes a move back keeps a value that was erased as the move ran | fixed |
| [fir-01](fir-01-late-upload-of-a-live-writer.md) | a writer that stood still through an erasure leaves its late upload | fixed |

## Snapshots, collection and expiry

| Id | Bug | State |
|---|---|---|
| [loss-41](loss-41-garbled-read-erases-the-trail.md) | one garbled read in `gc` erases the trail | fixed |
| [loss-42](loss-42-hole-in-the-trail.md) | after false 404s, `gc` left a hole in the trail | fixed |
| [loss-56](loss-56-two-collections.md) | two collections at once left less history than either was to keep | fixed |
| [loss-58](loss-58-two-dates-ahead.md) | two dates that are both ahead drop history and ended jobs | fixed |
| [wrong-02](wrong-02-verify-under-garbled-reads.md) | `verify` calls a sound bucket damaged | fixed |
| [other-17](other-17-no-snapshot-from-short-commands.md) | no snapshot from short commands | fixed |
| [other-32](other-32-attachments-bring-no-snapshot.md) | a log that grows by attachments gets no snapshot for minutes | fixed |
| [admin-06](admin-06-move-beside-gc-breaks-the-trail.md) | a `gc` that overlaps a `move` leaves a hole in the trail | fixed |
| [layers-02](layers-02-imports-never-call-for-a-base.md) | a store that only takes imports keeps replaced values past its history | fixed |
| [layers-03](layers-03-nothing-checks-a-new-layer.md) | a layer that comes out wrong is published | fixed |
| [layers-04](layers-04-slow-collection-uses-its-own-base.md) | a slow collection drops history from after it was called | fixed |
| [expiry-02](expiry-02-kept-records-keep-a-store-busy.md) | records that a longer prefix keeps for ever keep the store busy | fixed |
| [expiry-01](expiry-01-a-round-that-lands-late-is-already-old.md) | a record expires just after it is saved, if its round was held up | fixed |
| [expiry-20](expiry-20-short-keep-is-late.md) | with the shortest keeps, upkeep is late by more than a tenth | open |
| [expiry-03](expiry-03-a-brief-delay-passes-unseen.md) | a write that was held up for under 2 s expires early | fixed |
| [upkeep-01](upkeep-01-background-processes-pile-up.md) | throw-away checkouts each leave a process behind | fixed |
| [brief-01](brief-01-throw-away-runners-leave-upkeep-undone.md) | throw-away runners leave long upkeep undone for ever | fixed |
| [keel-03](keel-03-verify-passes-lost-output.md) | `verify --bucket` passed a bucket with damaged or missing output | fixed |
| [keel-07](keel-07-interrupted-remember-returns.md) | an interrupted `gc --remember` returned at the next recovery | fixed |
| [loss-72](loss-72-two-dates-ahead-expire-records.md) | two dates that leap ahead expire new records | fixed |
| [loss-73](loss-73-slow-clock-hides-a-held-write.md) | a bucket's clock that is behind hides the delay of a write | fixed |
| [loss-85](loss-85-rule-applied-during-a-rewind.md) | a rule that is applied during a rewind expires what the rewind puts back | fixed |
| [other-43](other-43-a-cut-expiry-stops-for-an-hour.md) | an expiry that is cut short stops all parting upkeep for an hour | fixed |
| [other-44](other-44-rewind-delays-another-rule.md) | a rewind under one rule delays the expiry of another | fixed |
| [other-45](other-45-no-expiry-after-denials.md) | after a spell of 403s, `follow` does no expiry for minutes | fixed |
| [other-46](other-46-move-does-not-date-the-last-write.md) | a slow last write before a move did not expire | fixed |
| [quay-11](quay-11-gc-leaves-an-imports-files.md) | `gc` leaves a killed import's files on the disk | fixed |
| [tide-01](tide-01-yes-to-apply-covers-other-rules.md) | a yes at `apply`'s prompt agrees to rules that it never showed | fixed |
| [ness-03](ness-03-installed-under-a-running-process.md) | a process whose installation is replaced can stop its upkeep unnoticed | fixed |
| [sieve-01](sieve-01-two-dates-behind-age-earlier-records.md) | writes made while two dates are behind make all earlier records look that old | fixed |
| [sound-01](sound-01-only-writers-date-is-behind.md) | jobs start late if the only writing machine's date is behind | partly fixed |
| [sound-04](sound-04-import-forgets-a-leap.md) | an import makes a checkout forget that both dates leapt | fixed |
| [hazel-02](hazel-02-rewind-restarts-every-keep.md) | a rewind over a new base restarted the `keep` of every record | fixed |
| [juniper-03](juniper-03-gc-deletes-a-recoverys-remains-unasked.md) | gc --keep-history` deleted a recovery's remains without asking | fixed |
| [hazel-04](hazel-04-later-rules-are-never-swept.md) | brief programs swept the same first prefixes every time | fixed |
| [juniper-05](juniper-05-prompts-say-less-than-they-do.md) | the prompts of `gc` and `rewind` said less than a yes agreed to | fixed |
| [hazel-01](hazel-01-small-prefix-in-a-large-part.md) | short commands on demand never expire a small prefix of a large store | fixed |
| [hazel-05](hazel-05-expiry-sleeps-after-an-outage.md) | expiry slept on for as long as an outage had lasted | fixed |
| [hazel-06](hazel-06-one-slow-answer-makes-a-process-far.md) | one slow answer made a background process sleep for up to an hour | fixed |
| [olive-01](olive-01-command-measures-every-prefix.md) | a put on demand measured every overdue prefix | fixed |
| [olive-02](olive-02-measuring-downloads-commits.md) | measuring a prefix downloaded its recent large commits | fixed |
| [olive-03](olive-03-inner-rules-multiply-a-prefix.md) | many inner rules made a tiny prefix seem large | fixed |
| [piece-01](piece-01-delete-after-a-recovery.md) | a collector's last request can delete files that a recovery has gone back to | open |

## History, feeds, reverts and rewinds

| Id | Bug | State |
|---|---|---|
| [loss-26](loss-26-revert-undoes-later-writes.md) | `revert` undoes later writes | fixed |
| [wrong-09](wrong-09-feed-misses-the-next-write.md) | an async feed missed a put that was made after `watch()` | fixed |
| [wrong-32](wrong-32-dropped-history-shown-as-empty.md) | `log` takes dropped history for an empty one | fixed |
| [hang-23](hang-23-feed-opened-in-an-outage.md) | a feed opened in an outage raised the same error for ever | fixed |
| [hang-24](hang-24-closing-a-feed.md) | `feed.close()` from another thread raised, and the reader waited on | fixed |
| [other-15](other-15-many-watches.md) | beside 500 watches, the process's own put waits 6 s | fixed |
| [last-03](last-03-feed-never-starts.md) | a feed never starts if each read is cut short | fixed |
| [streams-05](streams-05-feed-opened-in-an-outage.md) | a feed opened in an outage skipped its own process's write | fixed |
| [dates-06](dates-06-polled-feed-hides-its-error.md) | a feed that is polled briefly never raises its error | fixed |
| [reader-07](reader-07-feed-through-a-lost-commit.md) | a feed through a commit that a recovery left out ends as if complete | fixed |
| [reader-06](reader-06-revert-newest-first-refused.md) | reverting newest first is refused if the newer commit repeated a value | fixed |
| [scribe-03](scribe-03-revert-goes-through-a-rewind.md) | a revert of several commits goes on through a rewind | fixed |
| [quay-05](quay-05-open-database-reads-a-lost-history.md) | an open database read the lost history after `join --set-aside` | fixed |
| [quay-06](quay-06-view-and-feed-cross-histories.md) | a view of the past, and a feed, went on in another history | fixed |
| [stalls-09](stalls-09-show-names-another-commit.md) | `show 9999` says that there is no commit 9998 | fixed |
| [wrong-44](wrong-44-dates-that-are-rounded-up.md) | `--at TIME` missed the writes of the second before it | fixed |
| [firth-01](firth-01-late-feed-replays-old-commits.md) | a feed that starts late replays old commits, or raises `HistoryGone` | fixed |
| [firth-09](firth-09-late-feed-skips-a-held-commit.md) | a feed that is opened in an outage skips a commit that was already on its way | fixed |
| [isle-09](isle-09-date-slightly-behind-dates-commits-late.md) | a date that is 30 ms behind dates each commit a second late | fixed |
| [mere-05](mere-05-until-misses-the-last-second.md) | log --until 0s` missed a commit that had just been saved | fixed |
| [juniper-01](juniper-01-rewind-says-no-changes.md) | a rewind that undoes another said that it would change nothing | fixed |
| [undo-01](undo-01-damage-that-a-rewind-brings-back.md) | `revert --author` leaves damage that a rewind has brought back | fixed |
| [undo-02](undo-02-later-write-of-the-same-value.md) | `revert --by-field` overwrites a later write of the same value | fixed |
| [alder-02](alder-02-layers-starve-a-rewind.md) | a large rewind never ends beside steady writes | fixed |

## Backups and moves

| Id | Bug | State |
|---|---|---|
| [loss-13](loss-13-rehearsal-replaces-backup.md) | the usual `backup`, run in a rehearsal, replaces the real one | fixed |
| [loss-17](loss-17-mirror-at-old-server.md) | after a move, a mirror at the old server takes writes | fixed |
| [loss-37](loss-37-rotted-backup.md) | `backup` exits 0 over a damaged part | fixed |
| [loss-38](loss-38-move-onto-rotted-backup.md) | a `move` onto a damaged backup gives a store that nobody can join | fixed |
| [loss-39](loss-39-backup-among-other-files.md) | `backup` writes among other people's files | fixed |
| [loss-54](loss-54-diverged-checkout-overwrites-backup.md) | a diverged checkout overwrites the backup's saved writes | fixed |
| [loss-60](loss-60-cloned-server.md) | cloned server | partly fixed |
| [wrong-04](wrong-04-one-listing-makes-a-copy.md) | one listing without the anchor makes the live store a copy | fixed |
| [hang-04](hang-04-move-beside-a-crowd.md) | a `move` beside a crowd crashes writers | fixed |
| [lead-42](lead-42-rule-added-to-a-backup.md) | a backup does not notice a lifecycle rule that came after the first | fixed |
| [local-07](local-07-doctors-probes-block-init.md) | what `doctor` had left made `init` and `backup` refuse the place | fixed |
| [recover-05](recover-05-rot-stops-backup.md) | on MinIO, one rotted object of a backup stops every later run | fixed |
| [recovery-01](recovery-01-overtaken-move.md) | a `move` that a recovery has overtaken says that the store is live at its target | fixed |
| [admin-11](admin-11-advice-drops-the-endpoint.md) | an interrupted move to another server advises a command that moves nothing | fixed |
| [rescue-06](rescue-06-move-from-a-lagging-checkout.md) | a move cannot be finished from a checkout that lacks its own last write | fixed |
| [third-03](third-03-read-only-outcome-at-a-new-address.md) | a read-only `outcome` fails once the server has a new address | fixed |
| [oncall-03](oncall-03-move-leaves-the-spares-behind.md) | a move leaves the spares behind | fixed |
| [marks-01](marks-01-move-in-a-diverged-checkout-deletes-output.md) | `move`, run again in a diverged checkout, deletes jobs' output | fixed |
| [marks-03](marks-03-move-back-deletes-commits-a-recovery-lacked.md) | a move back deletes the last copy of commits that a recovery lacked | fixed |
| [vault-07](vault-07-move-or-recover-at-a-clone.md) | `move` or `recover` at a clone of the server starts a second live store | fixed |
| [purge-01](purge-01-earlier-erasure-takes-last-copy.md) | going back to a place deletes the last copy of commits that were never erased | fixed |
| [alias-02](alias-02-removed-endpoint-reruns-a-job.md) | removing an endpoint starts a running job again | fixed |
| [alias-03](alias-03-doctor-doubts-a-shown-alias.md) | `doctor` says that an alias takes no writes, though it does | fixed |
| [hull-05](hull-05-left-by-way-of-another-server.md) | a place that was left by way of another server is forgotten | fixed |
| [hull-08](hull-08-target-cleared-during-a-move.md) | a move opens a place that was cleared after its copying | fixed |
| [hull-09](hull-09-move-back-after-a-rollback.md) | a move back deletes a history that a rollback cut off | fixed |
| [hull-10](hull-10-passed-write-was-collected.md) | a move loses a write whose spare was collected | fixed |
| [job-49](job-49-claim-at-a-removed-endpoint.md) | a runner at a removed endpoint claims a job that it cannot finish | fixed |
| [job-59](job-59-move-swaps-after-its-ttl.md) | the closing swap of a `move` under a lease leaves after its TTL | fixed |
| [keel-01](keel-01-backup-through-a-recovery.md) | a backup that runs through a recovery deletes its own history | fixed |
| [keel-09](keel-09-target-emptied-during-a-backup.md) | on MinIO, a backup or move whose target is emptied exits 0 | fixed |
| [loss-80](loss-80-head-deleted-under-a-move.md) | `move` loses a write if `head` is deleted under its closing swap | fixed |
| [loss-82](loss-82-later-joiner-starts-a-second-store.md) | after a rollback to before a move, a later joiner starts a second store | a stated limit |
| [loss-91](loss-91-move-back-deletes-another-history.md) | a move back deletes the last copy of a rolled-back history | fixed |
| [rows-01](rows-01-alias-that-leads-to-a-clone.md) | a remembered alias that now leads to a clone takes writes | fixed |
| [gale-04](gale-04-move-back-after-a-collected-recovery.md) | after a recovery has left the history, a move back deletes a rolled-back history | fixed |
| [holm-10](holm-10-footprint-by-equal-records.md) | a footprint joins two histories that have equal records | fixed |
| [wipe-01](wipe-01-backup-with-no-head.md) | a backup whose prefix is emptied as it runs exits 0 with no `head` | fixed |
| [kyle-02](kyle-02-unanswered-test-of-an-alias.md) | an outage at a proven alias is taken for a copy | fixed |
| [sieve-02](sieve-02-overtaken-mover-stops-the-store.md) | a second run of a move back stopped a healthy store | fixed |
| [elm-01](elm-01-post-through-a-removed-endpoint.md) | a write lands through an endpoint that has been removed | fixed |
| [fir-04](fir-04-advice-to-move-leads-in-a-circle.md) | put` advises a `move` that only says to finish the move | fixed |
| [juniper-07](juniper-07-rot-stops-every-later-backup.md) | one rotted object in a backup stops every later `backup` to it | partly fixed |
| [pine-03](pine-03-late-upload-replaces-a-live-trail.md) | a backup's plain upload replaced the trail of a place that had gone live | fixed |
| [retire-01](retire-01-rewind-in-dropped-history.md) | the export lacks a rewind whose history the old place has dropped | fixed |
| [loss-97](loss-97-backup-follows-a-mistaken-erasure.md) | an unattended `backup` deletes the last copy of records that were just erased | fixed |
| [gum-01](gum-01-page-passes-for-a-backups-objects.md) | a backup reports success at a place that was emptied | fixed |
| [gum-02](gum-02-page-stored-over-earlier-history.md) | a backup stores a proxy's page over the history that only it keeps | fixed |
| [gum-03](gum-03-misread-head-lets-a-move-over-lost-history.md) | one garbled read lets a move go over a history that a rollback cut off | fixed |
| [retire-02](retire-02-second-failover-closes-the-first.md) | a mistaken second failover retires the real store | fixed |

## Recovery at another place

| Id | Bug | State |
|---|---|---|
| [loss-16](loss-16-recover-at-a-backup.md) | `recover` in a checkout of a backup makes a second live store | fixed |
| [loss-18](loss-18-recover-after-interrupted-move.md) | after an interrupted move, `recover --to` lacks a saved write | fixed |
| [loss-19](loss-19-backup-after-recover.md) | a routine backup after `recover --to` drops the only copy of the history | fixed |
| [loss-21](loss-21-recover-behind-the-backup.md) | from a checkout behind the backup, `recover --to` keeps 30 of 56 commits | fixed |
| [loss-22](loss-22-recover-to-a-closed-place.md) | `recover --to` a place that the store has left makes a second live store | fixed |
| [loss-53](loss-53-second-recovery-changes-history.md) | the second run of `recover --to` takes the other history | fixed |
| [recover-01](recover-01-damaged-forwarding-address.md) | `recover` at a damaged forwarding address starts a second live store | fixed |
| [salvage-09](salvage-09-zeroed-forwarding-address.md) | `recover` at a zeroed forwarding address starts a second live store | fixed |
| [streams-06](streams-06-home-named-by-a-profile.md) | `recover --to` took the store's own server for another | fixed |
| [recover-20](recover-20-forced-past-a-throttled-head.md) | `recover --to --force` drops the commits of a `head` that is only throttled | fixed |
| [admin-10](admin-10-rollback-past-a-move.md) | after a rollback to before a `move`, `recover` leaves two live stores | fixed |
| [rescue-02](rescue-02-two-moves-one-departure.md) | a rollback to between two moves leaves two stores live | fixed |
| [marks-02](marks-02-rehearsals-end-mark-stops-a-moved-store.md) | a rehearsal's end mark stops a store that moves to that place | fixed |
| [marks-04](marks-04-recover-to-deletes-discarded-commits.md) | `recover --to` deletes commits that an earlier recovery left out | fixed |
| [vault-04](vault-04-recover-to-deletes-a-backups-commit.md) | `recover --to` a backup deletes the only copy of a commit that an earlier recovery left out | fixed |
| [vault-08](vault-08-rival-taken-for-a-collection.md) | `recover --to` takes a rival recovery for a collection, and deletes saved commits | fixed |
| [again-21](again-21-end-mark-stops-a-finished-move.md) | a `recover --to` that was refused or killed stops the store that a move then opens | fixed |
| [again-24](again-24-second-try-lets-a-late-write-be-saved.md) | after a second try of `recover --to`, the old place calls a write saved, and it is lost | fixed |
| [closer-04](closer-04-forced-recovery-marks-a-moves-opening.md) | an interrupted, forced recovery stops the store that a move to another server then opens | fixed |
| [alias-01](alias-01-forced-recovery-replaces-the-store.md) | a forced recovery takes the healthy store for its own clone | fixed |
| [hull-02](hull-02-former-places-of-a-backup.md) | a recovery in a checkout of the backup starts a second store | fixed |
| [hull-12](hull-12-recovery-onto-a-backup-keeps-erased-values.md) | after the whole store is lost, a recovery onto its backup keeps erased values | fixed |
| [keel-04](keel-04-silent-probe-taken-for-another-server.md) | `recover --to` takes an unanswered probe for another server | fixed |
| [loss-78](loss-78-force-replaces-a-healthy-store.md) | `recover --force` under an unlisted name replaces the healthy store | fixed |
| [loss-81](loss-81-backup-of-another-history.md) | `recover --to` goes over a backup of another history | fixed |
| [loss-83](loss-83-silent-former-place.md) | a former place that does not answer is taken for closed | fixed |
| [loss-84](loss-84-zeroed-address-of-a-recovery.md) | `recover` at a zeroed address that a recovery left starts a second store | fixed |
| [gale-10](gale-10-former-place-under-an-older-list.md) | a recovery leaves a former place open, if its rollback has unlisted the endpoint in use | fixed |
| [gale-11](gale-11-store-taken-for-its-own-copy.md) | `recover --to` starts a second store beside a healthy one that has unlisted its endpoint | fixed |
| [gale-12](gale-12-recovery-changes-endpoints.md) | a recovery in a checkout that is behind changes the store's endpoints | fixed |
| [gale-13](gale-13-former-places-in-salvaged-commits.md) | a recovery does not look at former places that only its salvaged commits name | fixed |
| [gale-14](gale-14-output-from-a-later-backup.md) | `--output-from` passes over the later commits of the backup that it names | fixed |
| [gale-15](gale-15-copied-forwarding-address.md) | a copied forwarding address lets `recover --to` start a second store | fixed |
| [holm-01](holm-01-another-servers-endpoints.md) | a recovery after a move to another server is refused | fixed |
| [holm-05](holm-05-homes-ordered-by-two-clocks.md) | a recovery is refused after a move to a server with a slower clock | fixed |
| [holm-07](holm-07-output-from-a-rehearsed-backup.md) | `--output-from` cannot use a backup in which a recovery was rehearsed | fixed |
| [holm-08](holm-08-anchor-of-a-given-up-recovery.md) | a recovery that was given up stops a store that later moves there | fixed |
| [holm-09](holm-09-renamed-after-a-move.md) | a recovery unlists the store's only endpoint, after a move and a renaming | partly fixed |
| [kyle-03](kyle-03-recovery-trusts-an-alias.md) | `recover` lands on a clone behind a remembered alias | fixed |
| [kyle-04](kyle-04-paused-recovery-stops-a-later-home.md) | a paused recovery stops a store that has moved there meanwhile | fixed |
| [ness-01](ness-01-rehearsal-closes-the-original.md) | the recovery of a rehearsal closes the healthy original | fixed |
| [ness-04](ness-04-move-ignores-a-recoverys-mark.md) | a stalled move and a recovery elsewhere both open a store | fixed |
| [race-01](race-01-forced-recovery-forgets-places.md) | a forced recovery forgets the places that the store has left | fixed |
| [race-02](race-02-recovery-in-place-beside-a-rival.md) | a recovery in place and a stalled rival both open a store | fixed |
| [race-03](race-03-address-of-a-refused-recovery.md) | a refused recovery leaves an address that leads nowhere | fixed |
| [race-05](race-05-older-rehearsal-closes-the-original.md) | the recovery of a rehearsal closes an original that has moved back | fixed |
| [yare-02](yare-02-old-place-leads-nowhere.md) | a recovery in place that loses to a move strands the old place's checkouts | fixed |
| [juniper-06](juniper-06-home-rolled-back-into-its-move.md) | a home that was rolled back to the middle of its move was not closed | fixed |
| [larch-03](larch-03-sleepers-rehearsal-closes-the-original.md) | a rehearsal at a sleeper's own emptied place closes the original | fixed |
| [rowan-01](rowan-01-unread-trail-hides-a-live-place.md) | a live former place whose trail cannot be read is said not to answer | fixed |
| [rowan-02](rowan-02-rehearsal-misleads-the-advice.md) | a rehearsal at a former prefix gets the real store's recovery the wrong advice | fixed |
| [forgot-01](forgot-01-discarded-departure.md) | a store that has discarded a recovery forgets the place which that one closed | fixed |
| [chain-01](chain-01-former-place-named-by-salvage.md) | a recovery elsewhere passes over a reopened place that only salvaged commits name | fixed |
| [brook-01](brook-01-backup-copied-back.md) | a backup that was copied over the lost store is left open, and a second recovery starts a second store | fixed |
| [brook-02](brook-02-another-store-at-the-old-place.md) | two recoveries both succeed if another store has taken the old place | fixed |
| [review-02](review-02-named-backup-of-a-live-store.md) | `recover --output-from` starts a second store beside the one that its backup names | fixed |
| [chase-01](chase-01-recovery-chases-a-live-store.md) | a recovery never ended if a move opened its place meanwhile | fixed |
| [fresh-02](fresh-02-a-rehearsal-takes-the-failovers-prefix.md) | a rehearsal, as the manual gave it, takes the real failover's prefix | fixed |
| [sown-01](sown-01-late-copy-stops-a-recovery.md) | a stalled mover's segment stops a recovery that lacks nothing | fixed |

## Recovery: which commits are kept

| Id | Bug | State |
|---|---|---|
| [loss-11](loss-11-recover-garbled-reads.md) | after garbled reads of a sound segment, `recover` keeps 4 of 32 commits | fixed |
| [loss-12](loss-12-rehearsal-recover.md) | after a rehearsal, `recover` drops the healthy store's later writes | fixed |
| [loss-20](loss-20-recover-passes-resets.md) | `recover` in an old checkout keeps 1 of 10,004 intact records | fixed |
| [loss-23](loss-23-recovery-finished-elsewhere.md) | a recovery that another checkout finishes keeps 0 of 10 commits | fixed |
| [loss-24](loss-24-recover-discards-saved-writes.md) | `recover --yes` drops writes that a rolled-back bucket confirmed | fixed |
| [loss-36](loss-36-history-setting.md) | `recover` turns 365 days of history into 14 | fixed |
| [loss-55](loss-55-discarded-rewind-vouches.md) | a checkout loses a saved write that a recovery left out, and keeps no copy | fixed |
| [trail-01](trail-01-recovery-cuts-the-live-trail.md) | a recovery that does not land cuts the live log's trail | fixed |
| [trail-02](trail-02-recovery-forgets-rounds-before-a-reset.md) | a recovery that passes an import or rewind leaves earlier rounds off the trail | fixed |
| [other-12](other-12-behind-after-recover.md) | after `recover`, a checkout that is only behind exits 10 | fixed |
| [last-01](last-01-unfinished-recovery-blocks-a-better-one.md) | an unfinished `recover` in a checkout that is behind blocks a better one | fixed |
| [last-04](last-04-refusals-after-a-recovery.md) | needless refusals after an earlier recovery | fixed |
| [operator-02](operator-02-recover-passes-no-reset.md) | `recover` in a checkout that is behind a reset keeps almost nothing | fixed |
| [recover-03](recover-03-behind-a-collected-rewind.md) | after `recover`, a checkout behind a collected rewind exits 10 | fixed |
| [recover-04](recover-04-busy-rolled-back-store.md) | `recover` never gets past a writer at a rolled-back store | fixed |
| [recover-06](recover-06-rot-blocks-recover.md) | on MinIO, one rotted object blocks `recover` | fixed |
| [recover-07](recover-07-unfinished-recovery.md) | the snapshot of a recovery that never finished outranks later commits, and escapes erasure | fixed |
| [recover-08](recover-08-long-rollback.md) | after a long rollback and one write, checkouts that are only behind exit 10 | fixed |
| [salvage-01](salvage-01-second-recovery-takes-the-discarded-history.md) | a second `recover` brings back the history that the first discarded | fixed |
| [salvage-02](salvage-02-discard-takes-throttling-for-loss.md) | `recover --discard` takes throttling for lost objects | fixed |
| [salvage-04](salvage-04-second-recovery-forgives-a-diverged-checkout.md) | a second `recover` accepts a checkout whose write the first left out | fixed |
| [salvage-05](salvage-05-head-from-before-a-recovery.md) | a checkout that is past a recovery drops a live store's writes | fixed |
| [salvage-06](salvage-06-later-lineage-taken-for-an-ancestor.md) | `recover` lists a later lineage as an ancestor | fixed |
| [salvage-07](salvage-07-rot-outside-the-records.md) | a rotted output, trail or anchor blocks `backup` or `recover` | partly fixed |
| [salvage-08](salvage-08-snapshot-since-a-rollback.md) | a checkout that only took a snapshot since a rollback is called diverged | fixed |
| [salvage-10](salvage-10-rollback-past-a-rewind.md) | after a rollback past a rewind, with the date set back, `recover` drops a write | fixed |
| [recover-21](recover-21-sibling-recovery-taken-for-a-rewind.md) | a checkout of a lost recovery takes the next one for a rewind | fixed |
| [admin-09](admin-09-seaweedfs-lists-a-deleted-head.md) | on SeaweedFS, `recover` cannot mend a deleted `head` that is still listed | fixed |
| [admin-12](admin-12-dry-run-changes-the-checkout.md) | `recover --dry-run` can leave its checkout diverged | fixed |
| [recover-22](recover-22-numbers-of-a-lost-recovery.md) | a recovery can repeat the commit numbers of one that was lost whole | fixed |
| [rescue-01](rescue-01-recover-drops-an-earlier-recoverys-writes.md) | `recover` drops the writes that followed an earlier recovery | fixed |
| [rescue-07](rescue-07-recover-undoes-a-delete.md) | a second `recover` undoes a delete that the first one's snapshot holds | fixed |
| [rescue-04](rescue-04-repair-refused-for-a-lost-snapshot-round.md) | a repair is refused for a lost write, though the lost round held no commit | fixed |
| [vault-05](vault-05-recovery-has-no-spare.md) | a recovery's own round has no spare | fixed |
| [vault-10](vault-10-write-saved-during-a-recovery.md) | a write whose spare lands during a recovery is called saved, and is lost | fixed |
| [again-23](again-23-undone-recovery-beats-later-writes.md) | a recovery that was undone beats later saved writes | fixed |
| [again-22](again-22-interrupted-recovery-stops-a-whole-store.md) | an interrupted `recover` stops a store whose newest `head` is then put back | fixed |
| [again-25](again-25-refused-recovery-stops-the-winner.md) | of two recoveries at once, the refused one stops the store | fixed |
| [again-26](again-26-move-passes-a-rival-round.md) | `move` and `recover` take a `head` that ends in a rival round for the log | fixed |
| [closer-01](closer-01-end-mark-that-cannot-be-stored.md) | a damaged spare makes `recover` fail for good, even with `--discard` | fixed |
| [seal-01](seal-01-discard-skips-a-throttled-end-mark.md) | `recover --discard` passes a late write when its end mark is throttled | fixed |
| [coda-01](coda-01-write-saved-after-a-discard.md) | a late write is called saved after `recover --discard` did without its end mark | fixed |
| [spares-07](spares-07-recovery-from-a-rival-round.md) | a checkout that read a rival round recovers without the saved one | fixed |
| [spares-09](spares-09-recovery-killed-before-its-mark.md) | after a recovery that was killed, the old `head` can come back and take writes | fixed |
| [spares-12](spares-12-write-under-a-held-recovery.md) | a recovery whose swap is held up leaves out a saved write | fixed |
| [spares-13](spares-13-writes-that-pass-the-end-mark.md) | two kinds of write get past a held recovery's end mark | fixed |
| [leap-01](leap-01-recovery-forgets-earlier-ones.md) | a recovery that leaps to a rewind forgets the recoveries before it | fixed |
| [spares-17](spares-17-older-writer-under-a-held-recovery.md) | a held recovery leaves out a write of release 0.2.3 | fixed |
| [layers-01](layers-01-recovery-rests-on-layers-of-the-log.md) | a recovery stops at an import or rewind if a layer beneath it is lost or wrong | fixed |
| [recover-23](recover-23-store-reopens-during-a-survey.md) | a recovery offers to discard a store that has just reopened | fixed |
| [buoy-07](buoy-07-unsaved-spare-blocks-recovery.md) | an unsaved write on a `head` that was put back blocks `recover` | partly fixed |
| [hull-06](hull-06-far-behind-a-recovery.md) | a checkout that is far behind a recovery keeps a copy | fixed |
| [hull-07](hull-07-advice-in-a-circle.md) | a refused recovery's advice goes in a circle | fixed |
| [keel-08](keel-08-only-one-page-of-old-heads.md) | `recover` reads only the first page of old versions of `head` | fixed |
| [loss-68](loss-68-a-yes-discards-later-commits.md) | a yes to `recover` discards commits that were saved after the prompt | fixed |
| [loss-69](loss-69-a-yes-drops-unread-output.md) | a yes to discarding commits lets 503s drop a job's output | fixed |
| [loss-76](loss-76-damaged-old-head-under-kms.md) | under KMS, a damaged old `head` hides the sound one before it | fixed |
| [other-41](other-41-damaged-head-under-kms-on-minio.md) | on MinIO under KMS, `recover` cannot mend a damaged `head` | fixed |
| [rest-02](rest-02-output-lost-in-a-rollback.md) | `recover` in place does not report jobs' output that a rollback lost | fixed |
| [rows-05](rows-05-slow-clock-lets-a-recovery-miss-a-write.md) | a recovery can miss a saved write of a machine whose clocks run slow | fixed |
| [ci-09](ci-09-garbled-mark-taken-for-a-write.md) | a recovery takes a garbled read of its end mark for a late write | fixed |
| [gale-01](gale-01-recovery-reads-every-spare.md) | `recover` downloads every spare | fixed |
| [gale-05](gale-05-recovery-over-a-collected-write.md) | `recover` misses a write whose spare was collected during its swap | fixed |
| [gale-06](gale-06-recovery-behind-a-recovery.md) | a checkout that slept through a recovery cannot recover cleanly | fixed |
| [gale-08](gale-08-rotted-anchor-stops-recovery.md) | on MinIO, a rotted anchor stops `recover` | fixed |
| [kyle-01](kyle-01-recovery-lowers-the-anchor.md) | a recovery lowers the anchor, and ends without a saved write | fixed |
| [kyle-05](kyle-05-refused-recovery-lowers-the-anchor.md) | a refused recovery lowers the anchor | fixed |
| [kyle-07](kyle-07-anchor-cannot-be-replaced.md) | no recovery lands if the anchor cannot be replaced | fixed |
| [kyle-08](kyle-08-trail-is-not-asked.md) | a sound recovery of a `head` that was put back needs `--discard` | fixed |
| [rerun-01](rerun-01-recovery-overruns-its-timeout.md) | `recover` overruns a short timeout at a silent bucket | fixed |
| [mend-01](mend-01-late-swap-of-a-killed-recovery.md) | the late swap of a killed recovery hides the writes of the one that won | fixed |
| [cedar-01](cedar-01-needless-discard-after-a-missed-recovery.md) | recover` advises `--discard` in a checkout that missed a recovery | fixed |
| [larch-01](larch-01-leap-past-a-head-that-was-put-back.md) | recover` leapt past a `head` that was put back, to a rival history | fixed |
| [larch-05](larch-05-leap-to-a-rivals-rewind.md) | recover` leaps to a rival history's rewind, and drops its checkout's writes | fixed |
| [rowan-03](rowan-03-leap-past-a-short-trail.md) | recover` can leap to a rival history though the trail is intact | fixed |
| [ahead-01](ahead-01-rival-of-a-round-without-a-spare.md) | a recovery that is ahead of the spares loses a write that is saved while it runs | fixed |
| [ahead-02](ahead-02-write-after-a-rival-round.md) | a recovery loses a write that follows a rival round | fixed |
| [ahead-03](ahead-03-date-hides-a-rival.md) | a recovery passes over a rival whose objects have earlier dates | fixed |
| [ahead-04](ahead-04-unknown-head-during-the-swap.md) | a recovery misses a write on a `head` that comes and goes during its swap | fixed |
| [ahead-05](ahead-05-plan-depends-on-replies.md) | `recover` refuses the plan that it has just shown | fixed |
| [chain-02](chain-02-head-of-a-lost-history-hides-writes.md) | a `head` that is put back from a lost history hides later saved writes from `recover` | fixed |
| [brook-04](brook-04-prompt-omits-set-aside.md) | a recovery's prompt offers to discard commits that `--set-aside` would keep | fixed |
| [opened-01](opened-01-proxys-page-passes-for-an-opening.md) | a proxy's page passes for the opening of a recovery | fixed |
| [twin-09](twin-09-neighbour-moves-a-recoverys-copy.md) | `recover` refuses over a round that its own checkout has | fixed |
| [twin-10](twin-10-recovery-crashes-on-a-deleted-spare.md) | `recover` crashes if an object that it has listed is deleted | fixed |
| [yew-03](yew-03-commands-never-finish-a-recovery.md) | commands never finish a killed recovery of a long log | fixed |
| [gap-02](gap-02-rival-called-a-later-commit.md) | a checkout that read a rival round is told that it has later commits | fixed |

## Older releases and `upgrade`

| Id | Bug | State |
|---|---|---|
| [operator-01](operator-01-upgrade-takes-a-runner-for-dead.md) | `upgrade` took a live runner for dead after failed reads | fixed |
| [operator-05](operator-05-old-release-recovers.md) | an older release's `recover` puts an upgraded store back in format 1 | fixed |
| [operator-06](operator-06-a-put-upgrades-the-store.md) | a plain `put` took a format 1 store to format 2 | fixed |
| [recover-02](recover-02-upgraded-history-setting.md) | an upgraded store loses its history setting in a recovery | fixed |
| [salvage-03](salvage-03-stale-history-setting.md) | `upgrade --wait` notes a stale history setting | fixed |
| [loss-74](loss-74-upgrade-stores-no-spares.md) | an upgraded store loses its older writes with `head` | fixed |
| [loss-77](loss-77-forced-upgrade-makes-a-clone-live.md) | `upgrade --force` makes a clone live | fixed |
| [holm-03](holm-03-old-log-hides-an-erasure.md) | release 0.3.0's `log` leaves out a later release's erasure | fixed |
| [race-04](race-04-unread-segment-stops-an-upgrade.md) | one unreadable old segment stops `upgrade` | fixed |
| [race-06](race-06-move-from-an-emptied-place.md) | upgrade` records no move from a place that was emptied | fixed |
| [cedar-02](cedar-02-upgrade-lost-a-json-field.md) | upgrade --json` lost a field | fixed |
| [brook-03](brook-03-upgrade-after-a-collection.md) | a store whose last command was an older release's erasure cannot be upgraded | fixed |
| [older-01](older-01-first-releases-recovery-proves-nothing.md) | `recover` refuses a store that the first release had recovered | partly fixed |

## Files

| Id | Bug | State |
|---|---|---|
| [teak-01](teak-01-retire-leaves-files-behind.md) | `retire` leaves the bytes of saved files at the old place | fixed |
| [teak-02](teak-02-a-test-passes-on-another-build.md) | the manual's CI system passes a bad push, by testing another's build | fixed |
| [teak-03](teak-03-a-second-upload-saves-other-bytes.md) | an upload that starts again saves what has replaced its file | fixed |
| [teak-04](teak-04-an-empty-file-is-saved-by-mistake.md) | a used-up stream or a failed pipe is saved as an empty file | fixed |
| [teak-05](teak-05-an-erasure-leaves-a-refused-upload.md) | an erasure leaves an upload that was refused after the last snapshot | fixed |
| [teak-06](teak-06-an-erasure-beside-damage-erases-no-file.md) | an erasure beside a damaged table succeeds, and erases no file | fixed |
| [teak-07](teak-07-a-reader-looks-at-the-old-place.md) | after a move, a reader looks for a file at the old place | fixed |
| [teak-08](teak-08-a-late-piece-stays-after-a-recovery.md) | a piece that lands after an erasure stays, if a recovery follows | fixed |

## Import and export

| Id | Bug | State |
|---|---|---|
| [loss-32](loss-32-import-again-on-its-stream.md) | a second import of a rewound stream lacked records | fixed |
| [loss-34](loss-34-export-to-standard-output.md) | `export -o -` gave no records, and `-o /dev/stdout` wiped a file | fixed |
| [loss-57](loss-57-non-blocking-export.md) | an export to a non-blocking pipe was cut short | fixed |
| [wrong-11](wrong-11-resume-repeats-an-import.md) | the advised resume repeated a whole import | fixed |
| [wrong-22](wrong-22-shifted-cells.md) | an unquoted comma shifted a row's cells | a stated limit |
| [wrong-23](wrong-23-stray-quotes.md) | stray quotes swallowed rows of an untidy table | a stated limit |
| [wrong-24](wrong-24-tsv-inch-mark.md) | in a TSV with an inch mark, another cell lost its quotes | fixed |
| [wrong-25](wrong-25-empty-gzip.md) | a `.gz` file of 0 bytes was imported as no records | fixed |
| [wrong-26](wrong-26-thousands-dot.md) | as an `int`, the German `12.000` was stored as 12 | fixed |
| [wrong-27](wrong-27-export-escaped.md) | `export > f` changed values' bytes | partly fixed |
| [wrong-36](wrong-36-export-to-a-csv-name.md) | `export -o f.csv` writes JSON Lines | fixed |
| [other-38](other-38-import-ignores-ctrl-d.md) | an import from a terminal reads on after Ctrl-D | fixed |
| [lead-10](lead-10-joined-csv-swaps-columns.md) | two joined CSV files import with their columns swapped | a stated limit |
| [lead-30](lead-30-ctrl-c-in-an-import-from-a-pipe.md) | after Ctrl-C, a program that was importing from a silent pipe does not exit | partly fixed |
| [local-03](local-03-tsv-cell-like-rows.md) | a sound TSV whose quoted cell looked like rows was split into them | a stated limit |
| [streams-01](streams-01-sound-tsv-misread.md) | a sound TSV with an empty last column was misread | fixed |
| [streams-02](streams-02-streams-lacking-methods.md) | an import from a streamed tar file crashed | fixed |
| [reader-02](reader-02-joined-pandas-files.md) | joined CSV files with an unnamed column import with their columns swapped | fixed |
| [reader-04](reader-04-later-byte-order-mark.md) | a second file's byte-order mark becomes part of a key | fixed |
| [reader-09](reader-09-stray-quote-in-a-csv.md) | in a CSV with an inch mark, another cell loses its quotes | fixed |
| [tables-01](tables-01-carriage-return-in-the-first-row.md) | a quoted carriage return in a table's first row changes all the others | fixed |
| [questions-01](questions-01-importing-a-csv-export-changes-records.md) | importing a CSV export changes the records | fixed |
| [hang-44](hang-44-ctrl-c-in-an-import-from-gzip.md) | Ctrl-C does not end a program that imports from an idle gzip stream | partly fixed |
| [lead-21](lead-21-cut-table-is-imported.md) | a table that is cut in its last cell, or at the end of a line, is imported | a stated limit |
| [quay-07](quay-07-plain-csv-loses-apostrophes.md) | a plain CSV that is headed `key,value` loses apostrophes | fixed |
| [quay-09](quay-09-failed-gzip-export-looks-whole.md) | a failed gzip export to a named pipe looks whole | fixed |
| [wrong-58](wrong-58-repeated-csv-header.md) | a CSV's repeated header is imported as a record | fixed |
| [wrong-59](wrong-59-mark-under-cp1252.md) | a byte-order mark ends up in a key under `--encoding cp1252` | fixed |
| [firth-02](firth-02-null-column-in-parquet.md) | a folder of Parquet exports cannot be read if its first file has a column of nulls | fixed |
| [birch-01](birch-01-wide-decimals-in-other-readers.md) | other readers round or refuse a `decimal256` column | fixed |
| [ivy-01](ivy-01-broken-download-is-imported.md) | a download that broke off was imported in part | fixed |
| [ivy-03](ivy-03-quoted-return-in-an-old-mac-table.md) | a table whose rows end in a carriage return has its quoted ones changed too | fixed |
| [wrong-73](wrong-73-absent-key-imported.md) | `get --json`, piped to `import`, makes a record of an absent key | fixed |

## Values, typed reads and queries

| Id | Bug | State |
|---|---|---|
| [loss-27](loss-27-patch-null.md) | `patch` with `null` replaces the whole record | fixed |
| [wrong-10](wrong-10-async-scan-ends-quietly.md) | read on after an error, an async scan ended early | fixed |
| [wrong-17](wrong-17-absent-record-is-true.md) | `if db.get(key):` passes for an absent key | fixed |
| [wrong-19](wrong-19-scan-read-twice.md) | a scan that was read twice gave part for the whole | fixed |
| [wrong-30](wrong-30-odd-number-rounds-others.md) | one number with a 19-digit exponent rounded its neighbours | fixed |
| [other-28](other-28-overlong-fraction.md) | a fraction past the stated length was accepted | fixed |
| [apis-09](apis-09-enum-names.md) | an enum's member as a name takes another lease | fixed |
| [reader-05](reader-05-results-as-dicts.md) | the manual's way to make a dict of a result fails for a long number | fixed |
| [questions-02](questions-02-index-hides-a-wrong-type.md) | an index hides the message about a field's type | fixed |
| [questions-03](questions-03-failed-worker-prints-a-traceback.md) | a scan's worker that is out of memory prints a traceback | fixed |
| [pier-03](pier-03-counters-stop-being-numbers.md) | counters made by `add` become text in Arrow, and cannot be read as `float` | fixed |
| [pier-06](pier-06-typed-read-rounds-a-time.md) | a typed read rounds a `datetime` field | fixed |
| [quay-02](quay-02-shared-scan-repeats.md) | tasks that share an async scan each get its first record | fixed |
| [quay-03](quay-03-enum-operator.md) | an operator that is an enum's member acts as `==` | fixed |
| [quay-04](quay-04-type-ends-a-scan.md) | a typed scan ends early if its type raises `StopIteration` | fixed |
| [quay-10](quay-10-rounding-a-long-number.md) | `round` and `math.floor` of an `ExactFloat` use its nearest float | fixed |
| [stalls-04](stalls-04-sum-of-over-4300-digits.md) | `scan --sum` ends with a traceback past 4,300 digits | fixed |
| [stalls-10](stalls-10-empty-scan-has-text-columns.md) | an empty scan's Arrow columns are text | fixed |
| [wrong-37](wrong-37-drained-in-filter.md) | an `in` filter loses its values when a read is tried again | fixed |
| [wrong-51](wrong-51-typed-read-rounds.md) | a typed read rounds a `float` field | fixed |
| [wrong-53](wrong-53-arrow-stream-ends-short.md) | an Arrow stream ends normally after an error | fixed |
| [wrong-61](wrong-61-float-becomes-integer.md) | a float comes back as an integer | fixed |
| [wrong-62](wrong-62-arrow-changes-names-and-numbers.md) | Arrow cuts a field's name at a NUL | fixed |
| [spar-02](spar-02-long-sums-in-other-libraries.md) | other libraries refuse the exact sums of floats | open |
| [isle-04](isle-04-long-number-under-an-enum.md) | a typed read refuses a long number under an enum or a time, or in an array-like struct | fixed |
| [isle-06](isle-06-rounded-keys.md) | a typed read rounds the keys of a `dict[float, ...]` | fixed |
| [mere-01](mere-01-typed-read-undoes-rounding.md) | a typed read undoes the type's own rounding, and passes its bounds | fixed |
| [mere-02](mere-02-long-number-under-a-respelled-key.md) | a typed read refuses a long number under a key that is a time or a UUID | fixed |
| [mere-03](mere-03-second-loop-over-raw-batches.md) | a second loop over `raw_batches()` gave no records | fixed |
| [mere-04](mere-04-mean-of-long-numbers.md) | statistics.mean` refused an `ExactFloat` | fixed |
| [oxbow-05](oxbow-05-listing-awaited-after-a-loop.md) | a listing that was awaited after a loop gave `[]` | fixed |
| [voe-01](voe-01-long-numbers-change-places.md) | a typed read swapped two long numbers that round up to one float | fixed |
| [voe-02](voe-02-recomputed-number-is-refused.md) | a typed read is refused if its type computes a stored long number again | a stated limit |
| [ivy-04](ivy-04-dataclass-defaults-are-not-written.md) | a dataclass was written without the fields that held its class's defaults | fixed |
| [nutmeg-01](nutmeg-01-omitted-defaults-are-written.md) | a struct wrote the defaults that it should omit | fixed |
| [nutmeg-02](nutmeg-02-helper-fields-are-written.md) | a dataclass's helper fields were written, or got it refused | fixed |
| [nutmeg-03](nutmeg-03-put-changes-the-callers-struct.md) | put` changed a struct whose `__copy__` gives itself | fixed |
| [pine-05](pine-05-loose-default-is-written-as-null.md) | a record that was put back gained a null that its type could not read | fixed |
| [quince-03](quince-03-ill-typed-default-is-written.md) | a default that does not fit its own field is written | fixed |
| [wrong-74](wrong-74-seconds-of-a-zone.md) | a time moves if its zone's offset has seconds | fixed |
| [wrong-75](wrong-75-rounding-misleads-a-type.md) | rounding sends a type's own code down the wrong branch | fixed |
| [filter-01](filter-01-words-before-missing.md) | `--if 'owner is missing'` holds for every record | fixed |
| [maple-06](maple-06-a-refusal-exhausts-the-judge.md) | a small value that breaks a schema takes all of its judge's memory | fixed |
| [maple-11](maple-11-unusable-schema-passes-later-keys.md) | a large commit passes a schema that its writer cannot use | fixed |

## Opening, closing, threads, signals and forks

| Id | Bug | State |
|---|---|---|
| [hang-01](hang-01-copying-the-workspace.md) | a program that copies its own workspace is killed by SIGBUS | fixed |
| [hang-20](hang-20-after-the-main-thread.md) | once the main thread had ended, other threads' calls failed or hung | fixed |
| [hang-21](hang-21-forked-children.md) | forked children hang | fixed |
| [hang-22](hang-22-unpicklable-error.md) | an error that could not be unpickled hung a process pool | fixed |
| [hang-25](hang-25-stalled-exports.md) | forty stalled exports blocked other calls | fixed |
| [hang-26](hang-26-exit-from-a-callback.md) | `sys.exit` in a progress callback hung the call | fixed |
| [other-34](other-34-finalizer-inside-an-import.md) | a finalizer re-enters the import of `shutil` | fixed |
| [other-37](other-37-macs.md) | four faults on Macs | fixed |
| [clients-01](clients-01-dropped-database-stalls-forks.md) | after a database was dropped unclosed, every fork took 5 s | fixed |
| [streams-03](streams-03-daemon-threads-keep-the-program.md) | a program did not exit while daemon threads kept calling | fixed |
| [streams-04](streams-04-first-open-after-the-main-thread.md) | a first `open` after the main thread had ended failed | fixed |
| [apis-07](apis-07-eager-tasks.md) | calls fail on a loop that starts tasks eagerly | fixed |
| [apis-01](apis-01-async-database-across-a-fork.md) | an async database that is inherited over a fork calls lost writes saved | fixed |
| [apis-12](apis-12-fork-during-compaction.md) | a child that is forked during a compaction keeps its lock | fixed |
| [apis-06](apis-06-segfault-short-of-memory.md) | short of memory, a command can die of SIGSEGV | partly fixed |
| [apis-11](apis-11-str-subclass-message.md) | a message of a `str` subclass fails the process's other writes | fixed |
| [known-03](known-03-no-thread-waits-for-ever.md) | a command that can never get a thread waits for ever | fixed |
| [ci-05](ci-05-close-during-a-read.md) | a read that `close` overtakes can raise `AttributeError` | fixed |
| [seal-04](seal-04-close-as-a-call-begins.md) | `close` in a signal handler can hang the call that it interrupts | fixed |
| [loops-09](loops-09-open-database-said-to-be-closed.md) | after Ctrl-C inside a poll, an open database is said to be closed | partly fixed |
| [linger-02](linger-02-calls-hang-after-ctrl-c-in-a-join.md) | after Ctrl-C in a join, every later call hangs | fixed |
| [hang-45](hang-45-open-in-a-finalizer.md) | `open` in a finalizer at exit hangs | fixed |
| [hang-46](hang-46-no-free-descriptor.md) | with no free descriptor, calls raise a raw `OSError` | fixed |
| [hang-47](hang-47-async-transaction-beside-a-loop.md) | the blocking `transact` raises `RuntimeError` inside a running loop | fixed |
| [rest-01](rest-01-command-inherits-open-files.md) | a command inherits the limit on open files that bucketlog raised for itself | fixed |
| [pier-05](pier-05-python-by-another-name.md) | an interpreter with another name is not taken for Python | fixed |
| [stalls-05](stalls-05-select-on-a-high-descriptor.md) | a non-blocking stream with a descriptor from 1,024 raises `ValueError` | fixed |
| [wrong-38](wrong-38-program-started-as-worker.md) | a packaged program is started as its own worker | fixed |
| [alarm-01](alarm-01-handlers-timeout-error.md) | a signal handler's `TimeoutError` becomes `DiskError`, or is lost | partly fixed |
| [bend-01](bend-01-abort-at-exit-with-no-descriptor.md) | a program that exits with no free descriptor can die of SIGABRT | fixed |

## Commands, `serve` and the Node client

| Id | Bug | State |
|---|---|---|
| [loss-33](loss-33-non-blocking-input.md) | from a non-blocking pipe, `put` stored half its input | fixed |
| [loss-35](loss-35-capital-m.md) | `--keep-history 6M` kept six minutes | fixed |
| [wrong-18](wrong-18-repeated-option.md) | a repeated option keeps only its last value | fixed |
| [wrong-28](wrong-28-version-never-raised.md) | `pip install -U` keeps the old code | fixed |
| [other-14](other-14-quiet-watch.md) | a quiet `watch` cannot resume as it advises | fixed |
| [other-35](other-35-recipes.md) | two recipes fail, and two need GNU's tools | fixed |
| [clients-06](clients-06-handed-write-passes-a-rewind.md) | a handed-off write that is taken back is sent again past a rewind | fixed |
| [ci-02](ci-02-conflict-with-an-earlier-rewind.md) | a command's write conflicts with a rewind that came before it | fixed |
| [clients-09](clients-09-host-resends-past-a-rewind.md) | a host sends a handed-off write again past a rewind | fixed |
| [clients-10](clients-10-host-ignores-a-bad-expiry.md) | a host serves a command whose keys have an unreadable expiry | fixed |
| [operands-01](operands-01-option-between-keys.md) | an option between two keys is a usage error | fixed |
| [hang-40](hang-40-one-way-socket.md) | `serve --stdio` drops its calls if its output is a one-way socket | fixed |
| [hang-43](hang-43-deep-call-unanswered.md) | a call that is nested 1,100 deep is never answered | fixed |
| [loss-67](loss-67-dead-clients-writes.md) | a dead client's write lands on its successor's | fixed |
| [loss-86](loss-86-node-sends-null.md) | the Node client sends NaN as null | fixed |
| [other-47](other-47-ctrl-c-ends-serve.md) | Ctrl-C ends the Node client's `serve` | fixed |
| [other-48](other-48-resume-advice-drops-the-prefix.md) | the advised command to resume a watch drops its prefix and options | fixed |
| [pier-02](pier-02-served-reads-one-at-a-time.md) | `serve` runs reads of one key, and watches, one at a time | fixed |
| [reef-04](reef-04-a-queued-served-write-passes-a-rewind.md) | a write that waits its turn in `serve` passes a rewind | fixed |
| [served-01](served-01-large-puts-block-renewals.md) | a few large puts cost a client of `serve` its lease | fixed |
| [stalls-08](stalls-08-ci-recipe-with-a-folder-outside.md) | the recipe for CI fails with `BUCKETLOG_DIR` outside the clone | fixed |
| [wrong-46](wrong-46-served-watch-misses-a-put.md) | a served watch misses a put that was sent after it | fixed |
| [wrong-47](wrong-47-get-overtakes-sync.md) | a served `get` overtakes the `sync` before it | fixed |
| [wrong-48](wrong-48-node-watch-ends-silently.md) | a Node watch hears nothing when `serve` dies | fixed |
| [wrong-49](wrong-49-sigterm-cancels-calls.md) | after SIGTERM, `serve` leaves calls unanswered | fixed |
| [wrong-50](wrong-50-sigterm-drops-unread-calls.md) | after SIGTERM, `serve` drops the calls past its first 256 | fixed |
| [inlet-01](inlet-01-queued-status-fails-in-an-outage.md) | in an outage, a served `status` that waits its turn fails | fixed |
| [isle-02](isle-02-neighbour-cancels-a-slow-served-write.md) | a slow served commit is never answered beside a busy process of its checkout | fixed |
| [isle-08](isle-08-stopped-serve-delays-every-command.md) | a `serve` that is stopped during a write adds 2 s to every later command | fixed |
| [mere-06](mere-06-copy-of-exact-is-an-object.md) | in the Node client, a deep copy turned a long number into an object | fixed |
| [weir-01](weir-01-serve-refuses-a-delay-as-text.md) | serve` refused `delay: "1h"` | fixed |
| [wick-01](wick-01-circular-value-blocks-node.md) | a circular value blocked the Node client | fixed |
| [ivy-02](ivy-02-piped-key-loses-its-mark.md) | a piped key lost its leading byte-order mark | fixed |
| [aspen-05](aspen-05-served-read-between-two-writes.md) | a read between two writes of its key holds up a whole `serve` connection | open |
| [fresh-01](fresh-01-a-queue-that-nobody-serves.md) | nothing tells of a queue that no runner serves | fixed |

## The tests and the lab

| Id | Bug | State |
|---|---|---|
| [refused-01](refused-01-crowd-not-struck.md) | the crowd's promise check failed in CI | fixed |
| [refused-03](refused-03-frozen-jobs-write.md) | the test of a frozen job's handed-off write failed in CI | fixed |
| [large-02](large-02-chaos-harness.md) | a chaos run can pass without its faults, or leave a record that cannot be read | fixed |
| [ci-01](ci-01-spare-counted-as-an-offline-request.md) | the test of offline reads counted a teammate's spare | fixed |
| [ci-03](ci-03-contention-taken-for-an-outage.md) | the simulation blamed an outage for a write that lost to other writers | fixed |
| [ci-04](ci-04-a-world-left-its-patch.md) | a simulation hung in CI, after a test with two worlds | fixed |
| [fences-23](fences-23-checker-ends-a-lease-too-soon.md) | the checker calls a documented refusal a fault | fixed |
| [bill-01](bill-01-warm-up-in-the-bill.md) | a benchmark's bill can include its warm-up | fixed |
| [ci-06](ci-06-control-call-waits-for-a-stranger.md) | a control call to a test store with fronts can wait for ever | fixed |
| [ci-07](ci-07-checker-blames-sound-runs.md) | the checker blames a frozen runner's loss, and a slot after a run's end | fixed |
| [stalls-16](stalls-16-crowd-on-an-overloaded-host.md) | a crowd of writers on an overloaded host missed its bounds | open |
| [stalls-18](stalls-18-herd-misses-commits.md) | the checker of `chaos herd --full` once never saw 4 of 7,015 commits | open |
| [ci-11](ci-11-search-of-seeds-meets-its-time-limit.md) | a search for a planted bug can meet the tests' time limit | fixed |
| [ci-13](ci-13-writers-limits-hold-for-some-seeds.md) | three tests of crowds keep their limits only for some seeds | fixed |
| [seed-02](seed-02-overtaken-recovery-is-not-judged.md) | the simulation cannot judge a recovery that a write overtook | fixed |
| [ci-15](ci-15-test-damages-an-unused-table.md) | a test of the machine's cache damaged a table that no restore needs | fixed |
| [line-02](line-02-crash-hides-a-stop-from-the-checker.md) | the simulation forgot that a runner had been stopped, if it then crashed | fixed |
| [tidy-01](tidy-01-a-plant-made-no-bug.md) | a planted bug no longer made a bug, so the search before a release failed | fixed |
| [blame-02](blame-02-one-seed-of-far-writers.md) | the test of far writers fails by its seed | fixed |
| [plumb-04](plumb-04-two-tests-of-waits-lose-their-scatter.md) | two tests of writers' waits fail by their seed, and are then run without scatter | fixed |
