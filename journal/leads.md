# The base of the fixes, and leads

The bugs were listed against c3467f6. The fixes were made on b1c2b94, which holds all of 0.2.0's earlier work in one commit,
since its own history was lost. So older entries cite commits that this repository lacks. Its new write path was kept because a
tester, a model, recorded 190,003 calls under 818 faults on it, and found no write lost or landed twice, and no wrong answer.

A lead is a suspicion with no script. One that was reproduced has a [file of its own](README.md#bugs).

| Lead | Suspected | What was tried |
|---|---|---|
| lead-01 | Three jobs started again though their runner lived, after a jump of the date | Not chased. Testers' later loads did not show it. |
| lead-02, lead-03, lead-04, lead-06 | A pruned id makes no job; stale exports; `gc` without `--yes`; early slots | 0.2.0's changelog covers them. Not reproduced apart. |
| lead-05 | `recover --to` beside an old place that cannot be reached | It needs `--force`, which tests hold. |
| lead-11 | After a recovery, backups to the usual place fail | A new prefix is still needed, as the manual says. |
| lead-13, lead-22 | An upload before the lease is regained; a signal under `lock` | Reproduced as runners-06 and runners-04. The rest of each is untried. |
| lead-16 | Calls overrun their timeout under faults | Seen again, up to 1.9 times, in a far checkout's `transact`. Not traced. |
| lead-10, lead-14, lead-15, lead-17 to lead-21, lead-23 to lead-25 | Various | Not tried. |

Testers and fixers left these, from reading the code unless it says otherwise:

- The simulation's seed 4516 fails "job spent" at 83e2820. The recovery had no part in it. Under that seed's tiny tuning a
  claim took 13 s to land, over four TTLs, and its runner heard of it ahead of its own copy. A lease needs a recent `head` that
  shows it, so this one had lapsed at once. Regaining it took longer than a TTL too, so the job showed as `lost` for 5 s, and
  then ran once. It is an overload like [extra-03](bug-extra-03-overfull-link.md), and at the default TTL needs a commit of 60 s.
- An import still under way may bring an erased value back.
- Seen once each: a client hung after its listener died of `MemoryError`; a forked `Pool` worker that began during a lost
  block refused even `unfenced` work; a program's write overran its timeout while its holder was paused in the release.
- In a forked child, a `log` or a lease from before the fork waits, and does not raise at once.
- Taking a lease can last two timeouts while PUTs fail.
- With 4 s added to every request at a TTL of 10 s, a sweeper ended living leases as the bucket healed.
- `gc` may fail if a kept segment that has an old attachment is missing, and one that begins during a release can be refused.
- A backup onto an existing one does not notice a lifecycle rule that was added later.
- Spares may pile up where only short commands run. Two unsealed rounds by 0.2.0 put later spares out of `recover`'s reach.
- An unreadable AWS config may be taken for an empty one.
- `test_a_lock_gets_no_reprieve` rests on the phase of the sweeps, and fails on 4 of 30 other seeds.
- A killed large writer that holds a turn can stall others for up to 20 s.
- `cron.previous_slot` is wrong for six-field fixed times at a change of clocks, when called directly.
- `upgrade` may never prove a holder dead while listings take over a third of its TTL.
- Four virtual-clock tests pass by a thin margin, and failed while a join drew one more random number:
  `test_a_read_on_a_full_link_waits_for_one_poll_and_not_two`, `test_a_roll_call_waits_for_a_fleet_that_polls_slowly`,
  `test_promise_2_turns_never_overlap_under_faults_and_pauses` and `test_bucket_head_and_disk_stay_bounded_under_endless_writes`.
  So did one seed of `test_nobody_waits_for_the_download_and_each_machine_makes_one`. No lost write or wrong answer was among
  the failed checks, but whether each bound or the product is wrong has not been settled.
