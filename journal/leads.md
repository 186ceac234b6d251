# The base of the fixes, and leads

The bugs were listed against c3467f6. The fixes were made on b1c2b94, which holds all of 0.2.0's earlier work in one commit,
since its own history was lost. So older entries cite commits that this repository lacks. Its new write path was kept because a
tester, a model, recorded 190,003 calls under 818 faults on it, and found no write lost or landed twice, and no wrong answer.

A lead is a suspicion with no script. One that was reproduced has a [file of its own](bugs/README.md).

| Lead | Suspected | What was tried |
|---|---|---|
| lead-01 | Three jobs started again though their runner lived, after a jump of the date | Not chased. Testers' later loads did not show it. |
| lead-02, lead-03, lead-04, lead-06 | A pruned id makes no job; stale exports; `gc` without `--yes`; early slots | 0.2.0's changelog covers them. Not reproduced apart. |
| lead-05 | `recover --to` beside an old place that cannot be reached | It needs `--force`, which tests hold. |
| lead-11 | After a recovery, backups to the usual place fail | A new prefix is still needed, as the manual says. |
| lead-13, lead-22 | An upload before the lease is regained; a signal under `lock` | Reproduced as runners-06 and runners-04. The rest of each is untried. |
| lead-16 | Calls overrun their timeout under faults | Seen again, up to 1.9 times, in a far checkout's `transact`. Not traced. |
| lead-10 | Joined CSV files swap columns; a schedule's `args` round a long decimal | The first is [fixed](bugs/lead-10-joined-csv-swaps-columns.md). The second happens, as TOML defines: its floats have 64 bits. `apply` prints what it stores. |
| lead-14 | A million-key commit starves beside 32 writers | One run on three cores, at S3's latency: saved whole in 9.7 s. No other write failed, and the slowest took 3.5 s. |
| lead-15 | A folder that is not UTF-8; Ctrl-C in an import; SIGTERM in an outage | All real: [lead-15](bugs/lead-15-folder-name-not-utf-8.md), [lead-30](bugs/lead-30-ctrl-c-in-an-import-from-a-pipe.md) and [lead-29](bugs/lead-29-runner-deaf-at-its-start.md). |
| lead-17 | A writer that is paused through an erasure cannot learn its verdict; an overflow is "not a number" | A `put` that was stopped at its swap for 35 s after an erasure said that it was saved. The message now names both causes. |
| lead-18 | Work under `sudo` or `docker run`; a block's write to another store; a revert that stops partway | The write to another store was saved after the lease was lost. The manual fences only the lease's own store. Such a revert raises `Unfinished`, which a test holds. `sudo` and `docker run` were not tried. |
| lead-19 | 0.1.0 runners beside newer ones | They cannot meet: 0.1.0 refused to join a store of format 2. |
| lead-20 | A copy at the same URL and endpoint is live | Real, and in the manual. A clone that took the original's port saved a write from a checkout that was level with it. One that was ahead exited 10. Address, bytes and dates are the same, so no client can tell. |
| lead-21 | A pipe whose writer is killed at a line's end is imported | Real, and in the manual. The reader gets the same bytes as from a whole file, so no fix is possible. Gzip is checked. |
| lead-23 | An erased value stays in a deleted checkout's cache, or in kept copies; a job's secret from a file | It left the cache at the next `sync` of another checkout on that machine. Kept copies stay on purpose, as they may hold the only copy of a write. They and the secret were not run. |
| lead-24 | A runner exits 1 over a script that is back; `schedule list` names no zone | The runner did the job and exited 0. The zone is now named. |
| lead-25 | Lesser faults, and contradictions in the manual | Not run. The sample unit, `git clean`, overlayfs, CPU quotas and GuardDuty's cost are each dealt with in the code or the manual. |

Four more were real: [lead-26](bugs/lead-26-import-revives-erased.md), [lead-27](bugs/lead-27-unreadable-config.md),
[lead-28](bugs/lead-28-async-stream-after-a-fork.md) and [large-01](bugs/large-01-dead-guest.md).

Testers and developers, all models, left these, from reading the code unless it says otherwise:

- With no free file descriptors, a call that imports a module on first use may raise a raw `OSError`, and not `DiskError`.
  There are about 160 such imports. A tester's load met it in six calls.
- In a tester's run on SeaweedFS with restarts of the server, two writes took 7 and 9 s. The cause is unknown.
- Seen once each: a client hung after its listener died of `MemoryError`; a forked `Pool` worker that began during a lost
  block refused even `unfenced` work; a program's write overran its timeout while its holder was paused in the release.
- Taking a lease can last two timeouts while PUTs fail.
- With 4 s added to every request at a TTL of 10 s, a sweeper ended living leases as the bucket healed.
- With a kept segment deleted, `gc --keep-history 0` exited 7 and advised `verify`. The manual's repair, which begins with
  `snapshot --full`, then gave a sound store, so this is a right refusal.
- A `gc` that begins during a release can be refused.
- Spares may pile up where only short commands run. Two unsealed rounds by 0.2.0 put later spares out of `recover`'s reach.
- `test_a_lock_gets_no_reprieve` rests on the phase of the sweeps, and fails on 4 of 30 other seeds.
- `upgrade` may never prove a holder dead while listings take over a third of its TTL.
- Four virtual-clock tests pass by a thin margin, and failed while a join drew one more random number:
  `test_a_read_on_a_full_link_waits_for_one_poll_and_not_two`, `test_a_roll_call_waits_for_a_fleet_that_polls_slowly`,
  `test_promise_2_turns_never_overlap_under_faults_and_pauses` and `test_bucket_head_and_disk_stay_bounded_under_endless_writes`.
  So did one seed of `test_nobody_waits_for_the_download_and_each_machine_makes_one`. No lost write or wrong answer was among
  the failed checks, but whether each bound or the product is wrong has not been settled.

The last testers left these, all untried:

- A full disk during an outage may excuse a job's frozen time twice.
- A rehearsal's objects stay at a place that the store later moves to.
- After moves from A to B and back, an old `head` that is put back can make the two forward to each other.
- An attachment's upload can end with `Unavailable` on a 412 around a move.
- Frequent blocking puts may starve an async import.
- The pause after "cannot start" doubles for each slot.
- Seen by hand, once each: the blocking `transact` raises `RuntimeError` for an async function while a loop runs.
- A revert that c3467f6 made may not count as undoing its commit.
- A script that exits right after `db.work` can lose an unclosed file's buffer, perhaps through the stand-in's daemon thread.
- A claim that lands just before its deadline gets no protection as a late claim.
- The stand-in's `_keep_jobs` uses the grants that it read before its wait, which lasts up to a quarter of the TTL.
- `write_ids` keeps only a call's last 16 writes.
- `upgrade` gives no spares to the unsealed rounds of an older release, so a `head` that is lost just then takes them along.
- Seen on real processes, at exit: closing an async database in a `__del__` crashed Python 3.13 in 5 runs of 8, probably by a fault of
  its own; `bucketlog.open()` in a `__del__` hangs; a daemon thread that keeps writing delays the end by 5 s if spares are slow.
- Agreeing at `recover`'s prompt to leave commits out also lets it do without an unreadable object, as `--discard` does. A release
  that fails in an outage may let a block's programs go, though its lease had been broken.

A large deletion by prefix lists a key that a teammate deleted while it uploaded, so a watch gives that key's deletion
twice. That was reproduced, and is no wrong answer: the log lists any deletion of an absent key, its count of deleted
records leaves the key out, and its revert does not bring the key back.

The tester `brook`, a model, saw these in recoveries and backups. None lost a write.

- An erasure by 0.2.0 or earlier leaves no note, so the next `backup` keeps that history for the store's setting, and exits 0. `--follow-erasures` deletes it.
- `backup` and `verify` do not check a backup's earlier history. If its `lineages/earlier/` object is damaged, `backup` exits 1 and advises `verify`, which finds nothing. If that object is missing, `backup` still advises `export --at`, which fails.
- A backup of a backup lacks the earlier history.
- A recovery that is run again after it has crossed a gap to a snapshot takes the store for one of an older format, and says that it "goes on in format 4".
- `recover --to` the target of a move that was killed before it closed the old place asks for an empty prefix. It could say that the store is healthy.
- A recovery that a rival write overtakes after a rollback says that a second run "keeps that write", though only `--discard` can settle two rivals.
- `recover --to` refuses the prefix of an older release's unfinished recovery as "a backup or copy", unless that had closed the old place.
- A `move` that finishes an older release's interrupted one leaves the store in format 4, and does not say so.
- With `head` missing, `put` and `export` wait out their timeout and advise `doctor`. Only `join` names `recover`.

The tester `cairn`, a model, saw these on real processes. None is a loss or a wrong answer.

- A runner under `--until-idle` stayed for 36 s, at a TTL of 3 s, to wait out a finished job whose runner was cut off. The manual's list of its waits has no such case.
- During that wait `leases` shows the job's lease as `abandoned`, and does not say why nobody ends it.
- In a new checkout, `status` said that no machine had stayed up to count the ages while one that rebooted every two days was counting them, and things did expire.
- A default such as `flag: bool = 0` now refuses a write even in a program that never reads that type back, and the error says that the value "is not a JSON document".
- A `KeyboardInterrupt` inside `Descriptor.__init__` makes its `__del__` print an `AttributeError`.

The tester `aspen`, a model, suspects these in the line of writes.

- If a job is pruned between `jobs.submit`'s last plan and its reading of the job, the call submits it again after it has left its line.
- `jobs.retry` and `jobs.delete` hold up their line while they wait for a cancelled job to stop, which can use up the timeouts of later writes.
- A far writer's transaction, which shared its key and its line with many others, was saved after 37 s with a timeout of 8 and no fault. Seen on a loaded machine, and not traced.

The tester `dale`, a model, saw these in the confirmation of rounds.

- If every read of the anchor gets a 503, each round waits it out anew. A put or a read on MinIO then takes 0.63 s against 0.07 before the shared checks, and a write with a timeout of 1 s never learns its outcome. The 503s were injected: this MinIO cuts short a ranged read of a rotted anchor, and answers 503 only to a whole read.
- A task that waits for a check by another task of its own process, or for the mirror's sake, is not woken when that ends. It may wait the whole 0.3 s. Found by reading.
- While reads under `lineages/` get 503s, `recover` advises `--without` for `lineages/recoveries/N`, and then for N+1, though neither exists. Seen once, and not traced.

The tester `elm`, a model, saw or suspects these in `retire`, `revert --author` and the filters.

- Each killed `retire` leaves a hidden `.partial` file of stranded values beside its export. `-o` replaces an earlier retirement's export, which cannot be made again, and `-o -` makes a file of that name.
- `retire` closes any store of the same id at the old place that lacks the failover's lineage. So of two failovers from one backup, the mistaken one would close the real one if that had moved back there. Found by reading.
- `retire` advises `--force` if a move from the old place has not yet opened its new one, though that move may still finish. Found by reading.
- `recover --to --force --failover` notes no former home for a place that the store had left and that has gone on since, so nothing warns of that place. Found by reading.
- `revert --author` says "0 commits", and exits with 0, for a misspelt name or an `--until` before its `--since`.
- `--sort -x` needs `--sort=-x` if the field's name has one letter.
- With an index, the warning that nothing matched can give a field's types from records outside the scan's range.
- A condition decodes its record anew, so 32 `has` conditions on a list of 100,000 numbers took 1.6 s.
The tester `gum`, a model, saw these in sections, waking and copies.

- Keys under the plain prefixes of a channel with a pattern go to all 64 slots. A combiner now drops sections that nobody can follow, but just under a quarter of the log still makes a `head` of about 140 s of log, and `apply` does not warn of that.
- `recover` took 31 and 33 s with a damaged `head` of 4.6 and 5.7 MB, on a loaded machine. It looks for a frame at every byte of the sections too, which is the likely cause. Not profiled.
- One flipped bit in the sections stops writes and needs `recover`, though the rest of `head` has its own checksums and is whole.
- If a process that is open in the same checkout moves it on during `recover`, that refuses, and advises `--discard`, though the checkout has every commit. Seen three times, each with a mirror. A second run succeeds.
- A laptop downloads the log before a base before it knows whether the later layers reach back far enough. If a base was thinned out, that download is wasted.
- If a proxy's page answers both of a backup's samples of its target, that run takes the server for one that names no encryption, and encrypts nothing again. Found by reading.
- A proxy's page passes for a spare in `contradiction_of`. At a place that the store had left, a later check still refused the recovery, but with the wrong advice.
- A channel may have an empty name, or control characters in its name and prefixes.

The tester `hazel`, a model, saw these in runners, hooks and the page.

- While every sound machine is busy with jobs of another name, nothing stands aside: a broken one failed 60 of 60 jobs that had no retries. That is the price of not benching on a bad commit.
- Failures under a long bad commit double the wait as tries do. Once it was mended, two of four sound machines stood aside for 114 s, and were listed as failing. It could be ten minutes.
- A machine that stands aside does so even when no other is up, so `work --until-idle` there exits with 0 and leaves the jobs pending. Their `reason` then names no such machine.
- A retry waited 94 s behind the idle slots of 20 dead machines, in virtual time.
- `--idle-timeout` counts time in which reads work and every write fails.
- A group whose jobs hold over 128 MiB cannot be superseded, and the error advises `import`.
- `apply` accepts an `on_failure` that its file does not define, with no warning. The hook then stays pending.
- A loss that `job retry` meets before any runner has stored it gets its hook, but by reading `job watch` gives no line for it, and the simulation would not miss that hook.
- On the page, a misspelt field in a filter or a sort is warned of only on the command's standard error.
- A page on demand that is first opened while the bucket hangs says "Still reading" for some seconds, with no banner.

The tester `fir`, a model, saw these in the write path of 0.5.0. The figures are from virtual time.

- With a TTL of 10 s and half of all reads refused, one takeover in ten had not come 60 s after the TTL, though the sweepers lived. The old code's took 3 s at most.
- `recover` needed `--discard` after 57 of 231 losses of `head` beside writers that stall, against 33 of 155 before writers asked ahead. That is buoy-07.
- If `store.json` is damaged and the bucket has lost `head`, `recover` says to run `join`, and `join` says to run `recover`. `export --offline` refuses too.
- Release 0.1.0 takes a checkout that 0.5.0 joined for one that never finished a restore, and advises `join`, which then refuses. Later releases say to upgrade.
- A step of a call that goes in steps can be refused as an overload, and so can the commit of an import or rewind that has been uploaded. Found by reading.
- A grant that comes too late raises `_LateGrant`, whose private name shows in tracebacks.
- A reader behind a proxy that hides Amazon's name waits for spares at `head`, but not at the mirror, whose copy may now lack one. Found by reading.
- If `.bucketlog/thin/log` is deleted by hand, a new process's offline read silently goes back to the copy beneath: from commit 117 to 88 in a trial.
- By reading, a narrow checkout's `status --offline` takes `second_pass_at` and `unretired` from the copy beneath its thin rounds, and `top` in an outage takes its leases and jobs from there.
- A narrow checkout that has diverged is advised to `recover` from its copy, which cannot bring back the thin rounds.
- By reading, a narrow checkout diverges if a recovery kept its last commit and lost only later empty thin rounds. A wide one follows such a recovery.
- After a pause of 12 s, a narrow `follow` and `watch` were wide again, though every read was within their channels. Untraced.
- If a join makes a checkout full while thin rounds are ahead of it, offline reads need the bucket once more. By reading, `join --fetch-only` before that deletes those rounds and keeps no copy.
- A schema's `uniqueItems` is quadratic on numbers that differ only past a float's precision: 30,000 of 31 digits took over 10 s, which a round is not charged for.
- `file put` uploads the whole file before a freeze or a job's `writes` refuses it.
- A schema's misspelt keyword, such as `requried`, is ignored, as JSON Schema says, and `apply` does not warn.
- A refusal by `writes` advises `db.unfenced()`, which changes nothing in a job's own process. A runner that such a job starts holds all its jobs to the same `writes`.
- With 900 idle triggers, one snapshot cost 900 commits, one for each cursor.
- At 300 kB/s the test store took 102 s for a file of 12 MB, against the link's 40 s, as an 8 MiB piece timed out and was sent again. At 2 MB/s, 80 MB took 46 s. No lease was lost.
- A job whose files take over 30 s to upload logs that its end "is not saved yet", with a last failure that may be about something else.
- In virtual time, a `move` beside three writers that stored files of several pieces without a pause took 42 s, against 2 s beside files of one piece. Nothing bounds that.
- `put_file` makes a narrow checkout wide, and the manual's list of such calls lacks it.
- `recover --to` names a file whose piece is damaged only in a warning after it has landed, and not in its report or its dry run.
- SIGKILL during `file get -o` leaves a hidden `.partial` file, which nothing deletes. `-o new/` writes a file named `new`.
- By reading, the renewer that saves a hung runner's result takes whatever is at its files' paths by then.
- By reading, in the manual's CI system a push back to a revision that was superseded plans nothing, so that revision stays cancelled.
- After a killed `recover`, a command whose timeout is under 2.5 s can never finish it, and says only "no answer in time". Any longer one does.
- Of 28 recoveries that were killed just after their swaps, three left the store stopped, with "took a write". Each had a collector that woke then. Another `recover` needed no `--discard`.
- With 90% of a large fleet's reads refused, 400 virtual runners send twice as many as they did before anyone insisted. The combiner's looks at the bell are 290 a second of those, and about 20 watchers insist.
- Giving way costs writers where it does not lower the share refused. In a store that counts as large, with a fixed 10%, 30% and 50% refused, eight virtual writers' p99 went from 1.1, 3.8 and 13 s to 4.6, 7.7 and 18. None failed.
- The fleet test in `test_scarce_reads.py` bounds throttled reads at 1.15 times the calm ones. On five other seeds they were 0.92 to 1.25 times, and three were over it.
- `test_an_id_that_is_cancelled_after_its_swap_has_failed_is_not_used_again` failed once on a busy host, because its last line found no whole `head` in the process. Untraced.
- With one machine, a job whose runner was killed during its upload was done 94 s later, at `--ttl 8`. Untraced.
- If every writer dies while the combiner's reads are being refused, a large fleet's followers regain their pace slowly: in virtual time, gaps of 3.8 s were still 2.7 after 45 s, against 1.5. A new combiner ends that at once.
- With a `keep` of 10 s, laptops that had once widened went on sweeping, which kept them wide for most of a run. By reading, that needs sweeps under a minute apart.
- A handle's `settle`, and the next write after an interrupted one, widen a narrow checkout for a minute. The manual's table lists neither.
- Beside a busy writer that cannot read the inbox and combiners that die, 2 of 480 seeds of the check of fairness miss their bound, by up to 20%. At 58e8a8a1 two did too, by up to 35%.
- By reading, a reset whose upload outlasts the floor's hour starts again at each collection, with no limit.
- An `outcome` that runs out of time can name an earlier, unrelated 404 as its reason. It reads `head` up to three times, where once would do.
- By reading, a file that is replaced during `file put` by one of the same size and date, as reproducible builds make, is not noticed.
- By reading, an erasure's second pass counts as done though a damaged table made it keep every late piece.
- By reading, `retire` leaves out of `EXPORT.files` a stranded record's file that the store has only in its history.
- By reading, a large commit that deletes a frozen key by prefix is refused even if that record has gone before its round.
- `simulate --disasters` ignores `--files`, `--rules`, `--channels`, `--on-demand` and `--mirror` without a word, so no chain of recoveries has had files.
