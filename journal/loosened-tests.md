# Tests that were loosened after a failure

A reading of the history found eight groups of tests that were made to ask less after they had failed. A model that wrote
none of them judged whether each had been wrong. The last part of each section says what has been done since.
Verdicts are by reading, except where a run is given.

## loose-01: excuses for a second start

Commits 9a3f688, 24604bf and c4cc7fd. **Those three changes were right, but the rule is too loose.** A dead process's claim can
land late, starts are ordered by their grants, and a runner that is stopping may take one more lease.

One failed request, however, excuses its process for 22 s, and a full disk excuses every runner. A `LeaseLost` in a
job is excused if its process ever had any trouble. Chaos runs check no causes.

Done, in `checker/causes.py`: the runner must have gone its TTL without a confirmed renewal, or have handed the job back.
Chaos runs check that much. The simulation also asks for a trouble of that runner's since its last renewal. A refused request
counts for 1 s, and a full disk only for its own machine. A `LeaseLost` needs a neighbour that ran at the same time. A move,
a recovery and a leap of a clock still excuse every runner.

## loose-02: `Corrupt` after a garbled reply

**The tests were right to fail, and the excuse hid bugs,** such as [wrong-02](bugs/wrong-02-verify-under-garbled-reads.md).
A garbled reply is [no evidence of damage](false-reads.md). With the excuse taken out, the simulation's first 60 seeds
pass. Chaos `mixed` was not tried without it. The excuse for a leap of the boot clock is sound, since to a holder that
is a pause. `outcome` is exempt from the check of progress, which is right only once history has passed the write.

Done: both excuses for `Corrupt` are gone, and `outcome` may end only in `HistoryGone`, as any call may.

## loose-03: faults that the simulation leaves out

Commit b750ff2. **The test was not wrong.** It said that nothing could show two dates a month ahead to be false, but the
log's own times can. That is [loss-58](bugs/loss-58-two-dates-ahead.md). Shutting writers out of a rolled-back bucket
hid [loss-24](bugs/loss-24-recover-discards-saved-writes.md), which is fixed and has tests of its own.

To do: allow both dates to be ahead once loss-58 is fixed. Let writers in after a rollback, which needs a checker that
knows two histories.

## loose-04: a takeover while half of all requests fail

Commit c8696f7. **The first test was wrong:** when requests fail at random, no bound holds for every run. But 3 late
of 50 is looser than the promised 1 in 100. None of the 50 seeds is late now, and a late one must end within three TTLs.

Done: it allows 6 of 200, and still only 3 of the first 50. At the promised rate, that fails about one draw in 200. A limit
of 1 in 50 would fail one in eleven, and did fail after an unrelated change. Of the same 1,000 seeds, 11 are late on 0.2.0, by up
to 23 s, and 9 on 0.2.1, by up to 10 s. So the promise has no margin. In each of the eight that were traced, the closing
commit or the revocation took 10 to 21 s to get through its retries.

## loose-05: the order of a backlog

Commit 656587d. **The first test was not wrong.** "Within 6 places" gave way to "within 5 s" on a larger workload, which
tests something else. The first test, unchanged, passes on today's code.

Done: it is back, beside the other.

## loose-06: a paused writer, and short scripts

Commit 45b91f2. **The test was not wrong.** A write that was paused at its swap ended unknown once history was dropped, and
the test moved the pause. The trail has since gained verdicts, and `tests/maintenance/test_collected_verdicts.py` holds
that case.

Commit d08e288. **The test was not wrong.** It depended on chance, but what it met was
[other-17](bugs/other-17-no-snapshot-from-short-commands.md), and it was given a time that fits.

Commands now [leave a process to finish](upkeep-after-a-command.md), and its tests slow every part. A script's `close()` still has only 5 s.

## loose-07: three smaller cases

- a5e53b8: **the check was wrong.** The operator moved the view's files, and it fails with an error and no wrong answer.
  The excuse needs the very file to be in the copy that was set aside.
- 536cd8a: **a promise was weakened,** to keep far writers from starving beside a 0.1.0 combiner. It no longer applies,
  since 0.1.0 cannot write to a store in format 2.
- bb982a1: **the benchmark hides a real cost.** A new fleet of over 1,000 polls above its budget until it is counted. The
  manual says that counting takes up to two minutes.

Still to do: report that first period's polls beside the rest.

## loose-08: mutants that no test catches

**These are gaps, and no test was loosened.** They are listed in [mutation](mutation.md#the-survivors). The second look
before a revocation matters most, since without it a job could start twice. With it taken out, the 91 tests
of outages still pass.

Done, in `tests/leases/test_outages.py`: both second looks, and both signs that a watcher began during an outage. Each of
the four was taken out, and its test failed. The lesser survivors remain.

## Changes between 0.2.0 and 0.2.1

A model that wrote none of them read each change to a test, the simulation or the checker. These ask less than they did.

| Test | What it no longer asks | Why that stays |
|---|---|---|
| The simulation's audit | That delayed jobs end unaided, if the bucket's date is over 20 minutes ahead and the runner has warned of it. After 600 s, its machine's date is set. | The fix of [job-28](bugs/job-28-wrong-date-starts-early.md) holds them for up to an hour. `test_job_clocks.py` checks that hour. Seed 2419, which met it, ends unaided if given the hour. |
| `test_repeated_disasters.py` | `HistoryGone` for a lost recovery's commit that is above the store's last. It must time out. | That is the limit in [recover-22](bugs/recover-22-numbers-of-a-lost-recovery.md). |
| The same | That `recover` asks for `--discard` only once a record was lost. A lost commit is enough. | A commit that changes no record forks the log too. |
| `test_lease_guards.py`, a heartbeat that cannot be revoked | Closing within a TTL of the healing, if there never was a heartbeat. It has 5 s more. | Counting from an absence was [job-13](bugs/job-13-deleted-heartbeat.md). With a heartbeat, the old limit holds. |
| The plant `a_move_forgets_the_heartbeats` | That random faults alone reveal it. Renewals are kept at the old place. | With markers, no seed that was tried did. Three tests in `test_move.py` fail with that bug, unaided. |
| `test_crowds.py`, merges are outlined later | An outline for the oldest segment. One small segment may lack it, and no other. | Outlines are optional, and a small segment may not fit its neighbour. It fails if a crowd's merges are not kept small. |
| `test_polling.py`, a lone commit | 3 and 5 requests. They are 4 and 7. | Each round now has a spare. |
| `test_known_upkeep_failures.py`, wal3 | That spares at or above the floor count among what is left. | They are not garbage yet. |
| `test_left_out.py`, an unfinished recovery's snapshot | That the erasure in its set-up finishes. | A snapshot under 10 minutes old may belong to a recovery that is still running. |

Three more were loosened without need, and are strict again. Tests that a place is unchanged had left spares out. The
chained recoveries had stopped checking any commit of a recovery that was lost whole. The failing disk had spared `scandir`.

The known issues' tests of 0.2.0 were also run unchanged. Four fail although their bugs are fixed, and were rewritten:

- recover-07: the erasure now refuses for ten minutes, and says so.
- wrong-15: a spare now keeps the commit that it meant to lose.
- job-13: the holder now keeps its lease, so the waiter gets none.
- loss-51: its bucket passed for Amazon S3, which is trusted to honour `If-Match`. It passes on one that is like MinIO.

## Changes between 0.2.3 and 0.3.0

A model that wrote none of them found these less strict. Another has checked what was done about them.

| Test | What it had stopped asking | Now |
|---|---|---|
| `test_a_lock_gets_no_reprieve` | Any bound for a holder that dies just before an outage | A second test bounds that by the TTL and 12 s, over twelve phases. |
| `test_a_store_of_short_lived_writers_stays_bounded` | Any bound on the peak | It is under 130 objects, or 200 if the writers follow. The first guess for those was 130 too, but the count reached 180 when one collection was missed. |
| The checker's views | That `NotFetched` is right | It fails if the checkout is full, or keeps that key. |
| `test_a_real_server_lists_and_deletes_sealed_names` | That a default read has the checkout's own writes | It checks that first. |
| `test_a_recovery_keeps_the_records_and_never_repeats_a_number` | Losing `head` just after a write | Its sleep is gone. |
| The storms and property tests | New cases in each run | They keep their seeds. Fresh ones are drawn [outside CI](testing-0.4.0.md#checks). |
| The starved holders, and the promise check's strains | Nothing, but CI skipped them | CI runs them, and names what it skips. |

The median in `test_full_hosts.py`, the mirror's limits and the test of timeouts were [settled later](testing-0.4.0.md#tests-that-are-less-strict-or-unsteady).

Five tests passed by a thin margin. Each was run with 24 other seeds.

| Test | Failed | Verdict |
|---|---|---|
| A read on a full link, a roll call in a slow fleet, and nobody waiting for a download | None | Steady |
| `test_bucket_head_and_disk_stay_bounded_under_endless_writes` | 2 of 24 | A checkout's tables sometimes peak at 1.8 times their usual size. Over a run four times as long they did not grow. The test is unchanged. |
| `test_promise_2_turns_never_overlap_under_faults_and_pauses` | 12 of 144 | No turns overlapped in those that passed. The rest had too few turns, which waiting for spares has made likelier. The test is unchanged. |

The test of throttled polls failed 3 of 24, since 400 samples do not fix a 99th percentile. With 3,200 that is 0.8 s, against its limit of 1.25, so it takes that many.

`test_writers_are_combined_by_a_full_checkout_if_one_is_among_them` failed CI at seed 0. The full checkout must win a race for `head`, and 2 of 30 other seeds
missed its ten commits, at 97efe7d too. It now asks that of 11 seeds in 12, and that the last gets the role before the others finish. A first version asked for 9, which its reviewer found less strict.

## Changes between 0.4.0 and 0.5.0

A model that wrote none of them read each change to an existing test, the simulation, the chaos runs and the checker. Most follow
from the rules of 0.5.0, and ask as much as before. These asked less, and were made strict again. The product failed three.
No other model has checked those repairs.

| Test | What it had stopped asking | Now |
|---|---|---|
| A `head` from before a collection | That it takes no write if the anchor is as old | **It failed:** [review-01](bugs/review-01-head-and-anchor-put-back.md), fixed. |
| Recoveries onto a backup | That a backup of a store that is live elsewhere stops them | **It failed** with `--output-from`: [review-02](bugs/review-02-named-backup-of-a-live-store.md), fixed. |
| A takeover, and a release with no answer | That it is a loss if the takeover came first | **It failed** where both of the holder's clocks stood still: [review-03](bugs/review-03-takeover-under-a-standing-clock.md), fixed. |
| Recoveries onto a backup | That no commit of the backup goes unasked | `test_named_backups.py` has four such tests, at an empty prefix. The chained and repeated disasters name a backup again, and the simulation's rescuer tries used places. |
| No second start while nobody can commit | Anything: the text was unchanged, but a finished job now waits ten TTLs, which outlasted each outage | Each also has outages that are ten TTLs longer. With the sweeper's own round taken out, every old length passed, and 605 s failed. The lone runner's test is back. |
| The simulation's `clock jump` | A leap of the boot clock in any seed with expiry, so leases lost that fault too | It leaps again. An early expiry is excused only if the leap came in that record's life, and the seed has wrong dates at the bucket too. Seeds 0 to 239 pass. |
| Two recoveries that fail | A failure at the swap. It had been moved to the trail. | Both have a twin that fails at the swap. The store stops, and the next recovery loses nothing. |
| Expiry of held rounds, and `gc` under a wrong date | Anything off Amazon | They run at both places. Elsewhere the record must stay as long, and one test waits a `keep` more for it to go. |
| `test_promise_2_turns_never_overlap_under_faults_and_pauses` | 16 turns in each seed. It asks that on average, and 8 in each. | A seed with fewer goes on until it has 16, so as many are compared. Its floor on speed would usually have passed a loss of a tenth, so `test_rate_of_turns.py` asks a mean of 17.75 over 24 seeds. Nothing was lost: 120 new seeds gave means of 18.78 on 0.4.0, 18.78 before the shared checks and 18.83 with them, each within 0.3. |
| The plant `an_interruption_names_no_write` | A bug in the product. It patched the simulation. | It patches the product. |
| `doctor` on a `head` that was put back, a repeated upgrade, a former place with no `head` and an old key, and an interrupted write under `nest_asyncio` | They had been deleted or changed beside others | They are back, and pass. |

These ask less, or something else, and stay.

| Test | Change | Why that stays |
|---|---|---|
| `test_a_deputy` | 0.65 s became 0.8 | The stories ran with no wait for spares. With it, 0.4.0 takes the same 0.765 s, and gives the other 24 transcripts unchanged. |
| Five tests of a runner that cannot save a finished job | Ten TTLs more | That is the rule's wait, and their assertions are the same. |
| A takeover after a block has ended in time | No loss | A release that was saved lets the same work go. A job's still refuses. |
| Tests of what a recovery deletes from a backup or a former place | Deleted | It writes to neither. `test_used_places.py` checks six kinds of place, and rollbacks and moves back keep the tests of the purge. |
| Tests of throw-away checkouts that expire, and of weeks that pass by dates alone | Only at Amazon | Elsewhere nothing has counted those ages. No test has a checkout on demand expire a large prefix there. |
| Three delays under wrong dates | Up to 4% later | That is the margin of a count. Their lower bounds are the same. |
| A month of upkeep, and fourteen days of history | Day 15 need not be kept, or the last day is a minute early | That commit was seconds over 14 days old. |
| `serve`'s bound on a holder's calls | A `get` goes first | Its values are over the limit, and are now refused at once unless something holds them up. |
| Tests of the wait's "off" mode, of `write_ids`, and of forgetting a loss | Deleted | Those are gone. The limits for the wait are unchanged, and the handle's tests compare each answer with the records. |

Another model, which wrote neither, checked two late changes.

| Change | As strict as before? |
|---|---|
| The simulation records a runner's stop at a crash too ([line-02](bugs/line-02-crash-hides-a-stop-from-the-checker.md)) | Not quite, and rightly so, by reading. A runner that was told to stop and then crashes is now excused between the two, as one that returns always was. The span is recorded once, names only that process, and ends at the crash, from which it was already excused. A second start still needs a lapsed or returned lease. |
| The last of thirty days is a minute early, in the test of fourteen days of history | Yes, to within a minute. It had asked for a commit 8 s older than is promised, and now asks for one 52 s younger. Its assertions are the same. A copy of its loop and reads fails if the history is cut by 2 minutes, an hour or a day, and passes if it is cut by 30 s. |

## Manifests in pieces, waking and sections

The tester `gum`, a model that wrote none of them, checked the tests that these changes touched.

| Change | As strict as before? |
|---|---|
| `test_a_crowds_merges_are_outlined_later` allows objects with only stamps | **No.** It looked only at the segments still listed, and any damaged outline passed. Now every such object must hold exactly its stamps. Its second half had become stricter. |
| The growth of sections in a peak | **No.** After 50 s `head` had only to be twice its calm size, so sections could have shrunk early. Now each must still have all its room. Former places do rightly go after 10 s. |
| A wide follower's bytes in a peak, with upkeep off | No, and it stays. It now meters only polls, as its name says. Upkeep does download the growth, which [sections](sections.md) lists as a cost, and no test bounds that. |
| The plant "a gap under a layer" has another workload | Yes. The bug and the rule that it must break are the same, and the former workload still catches it, at seed 10. |
| The plants `collection_overlooks_layers`, `a_trailer_is_believed_without_the_rounds_before_it` and `a_combiner_that_resigns_drops_unsealed_rounds_too` | Yes, by reading. They follow new names and arguments. |
| The witness compares a handover with the last `head`, less its sections | Yes, by reading. It compares bytes, in place of decoded fields. |
| The witness requires `Manifest.objects`, and the format's reader reads pieces and sections | Stricter, by reading. Collection uses that same property, so the witness could not see a table that it left out. That was so of `Manifest.tables` too. |

The tester `hazel`, a model that wrote none of them, checked the changes that came with broken runners, hooks, the page, `retire` and conditions. It read each changed test. None was loosened.

| Change | As strict as before? |
|---|---|
| A bad duration is `'5 minutes'`, `status` says "Expiry is late", `taking_back` has moved, and the dictionary has a new first line | Yes. Each asserts the same of the new spelling. |
| `jobs.wait_many` gets `timeout=0` among the wrong parameters | Yes, and no other method is touched. But its wrong timeouts never got past a bad `id_prefix`, which now fits. |
| Forced recoveries say `rehearsal` or `failover`, in the tests and six cases | Yes. Only the flag is new. |
| The pin of the last verdicts | Yes. The count is pinned by a new entry. |
| Random questions and the simulation's patches draw the new terms too | The old ones are drawn less often, and some patches are now refused. `sums_and_patches_start_from_the_round_before` is still caught by 12 of 12 seeds. |
| The witness strips a job's name from its commit's message | Yes. The rest is compared as before. The simulation does not check the name. |
| The simulation sets a hook, which writes lost builds off | It had hidden a plant, and now only seeds with failing jobs set it. Of seeds 0 to 29, 14 catch `a_lost_job_goes_on_after_others_have_acted_on_its_loss`, 9 `a_cancel_leaves_the_fence_open` and 16 `a_loss_is_not_announced`. |

## The write path of 0.5.0

A model that wrote none of them read the changes to existing tests that came with asking ahead, the fleet's polls, overload and unanswered releases. Two asked less, and the product failed both once they were strict.
Another has [checked these repairs](#the-last-changes-of-050).

| Test | What it had stopped asking | Now |
|---|---|---|
| Six that hold a request or a heartbeat across a collection or a move | Anything of the real product: a fixture took out the wait after a raise of the anchor | The fixture is gone. In five, the held process's clocks stand still instead, and the sixth needed neither. **One failed:** [fir-01](bugs/fir-01-late-upload-of-a-live-writer.md), fixed. |
| `test_a_starved_combiner_gives_way` | That the combiner can still count its crowd: the count was fixed at twelve | It counts again, in three seeds. **Two failed:** [fir-03](bugs/fir-03-starved-combiner-counts-no-crowd.md), fixed. |

These follow from a rule, and stay.

| Test | Change | Why that stays |
|---|---|---|
| A writer in a crowd that falls back from the mirror | The count is fixed at ten | The gap that it tests is set by that count. It also passes without, in its own seed. |
| The paces, the default budget, and three small budgets | New figures and settings | The budget's rule changed. The other assertions are the same. |
| `test_swaps_that_fail`, and three transcripts | Shorter pauses, and earlier looks | A new test keeps the old bound for a long outage. |
| A round is copied to the mirror only with its spare, and the simulation's witness of that | Only where the server may swap twice | That is the new rule. Menders are still tested on Amazon, and so is a poster's wait. |
| Sixteen far writers | The 200 seeds of ci-13 are gone, and its six ask for more | All 200 were run once more. The longest commit took 7.6 s, of the 12 that are promised. |
| A write that has blocked a release past the deadline | A takeover at the block's very end is refused | Doubt now counts against the holder. A new case, 4 s later, keeps the old outcome. |
| An idle fleet's bill | It begins to count 35 s later | Upkeep may keep one awake for 80 s, and the limit is tighter. |
| `store.json`'s pinned bytes | Its id is hexadecimal | Every release wrote such ids. |

## The last changes of 0.5.0

The tester `juniper`, a model that wrote none of them, checked these.

| Change | As strict as before? |
|---|---|
| The fairness of many large commits has eight seeds, for one | **Not quite.** One seed was wrong: 5 of 49 miss its 2 s at 35b43233, and 2 of 36 now. But the eight allowed a quarter to miss. It now allows 2 of 16, and none past 2.6 s. A combiner that takes no posts beside its own large commits fails it, and left the one seed's wait unchanged. |
| A narrow checkout's watch is compared without its last commit | **No.** A commit that was skipped just before that one passed too. The test's list had only been growing during the comparison. It is now copied, and compared whole. |
| A caller hangs up only once its host has stopped | Yes. Its limit of silence and its assertions are the same. A caller that forgets its write's id adds twice, and fails the two steps that follow the swap. |
| The default budget is 300 | Yes. That is the manual's figure. |
| Five tests hold a process's clocks still | Yes. They have the product's real wait, and the same assertions. The one of findings fails if late uploads are not taken back. The other four are by reading. |
| The starved combiner counts its crowd | Stricter. All three seeds fail if it never resigns. |
| Outlines with only stamps, and the rooms of sections after a peak | Yes, by reading. |
| A `head` that cannot be compared | Stricter, by reading. It must first refuse the garbled segment, and then still ask for `--discard`. |
| A wide follower's bytes in a peak are metered only far from the bucket | No, and it stays. A near one now downloads the growth [on purpose](narrow-checkouts.md#a-peak), and no test bounds that. |
| The simulation's seeds with channels have laptops, and a mirror in 15%, not 50% | Not for sections in a mirror, which those mixed seeds now meet less often. The plants of narrow checkouts must break one rule, where any of three would do. By reading. |
| The Node client's tests, the manual's channel, and scans, tables and counts | Yes, by reading. They only add to what was asked. |
| Four plants pass on `may_be_thin` | Yes, by reading. The bugs are the same. |

It also read the change that checks a late spare for an erasure beside the swap. Verdicts are still read only after that check.
No test had a writer store another's spare after an erasure. One in `test_spares.py` now does, and fails if the check is left out or not awaited.

The planted bug `a_recovery_takes_only_what_the_new_place_holds` went uncaught once a recovery listed every place again before its swap, since that listing refuses what the bug passes over.
Its runs now do without that second defence, and 8 seeds of 28 catch it. Nobody else has checked this change.

## Rules and triggers

A tester, a model, checked these by reading.

| Change | As strict? |
|---|---|
| The last verdict's pin, and the recipes for a tracker and for bad data | Yes. They only add to what was asked. |
| Two free machines, not one, beside runners that are busy with other work | For two. One alone now waits on purpose, and a new test bounds that. |
| The manual's worked pipeline is replaced | It is now. No test ran `--when ended` or `job retry --since` from the command any more, and one in `test_cli_pipelines.py` does. |

`test_runners_that_are_busy_with_other_work_are_no_sign_that_a_job_is_sound` went from one free machine to two, since a lone one that fails now waits for the busy ones. That promise is gone on purpose.
A model that did not write the change checked it: the test fails if busy machines count however many are failing, and a new test pins the lone machine's wait.

## The anchor first, recovery's last listing, and storms

| Change | As strict? |
|---|---|
| Four tests replace those of the early anchor | They are now. One took any `Unavailable` for a refusal. No test failed if a writer trusted a spare that it had not asked for, or had asked for only in a later post, or whose round cancelled its write. |
| The fleet's recovered pace is judged by the gaps between polls, not their rate | It is now. A median passed with up to half of the laptops slow or silent. Each now counts, and extra looks make up for nothing. |
| The test of ahead-04 also expects `Diverged` | Yes. It is pinned to one variant, and the recovery must still refuse. |
| A check of c3467f6's recovered store takes a refusal, and then `--discard` | No, it is looser, by [older-01](bugs/older-01-first-releases-recovery-proves-nothing.md). It still demands every write. Only dates could tell those objects from a write on a `head` that was put back. |

## Channels, pace and crowds

A tester, a model, checked these.

| Change | As strict? |
|---|---|
| Near writers beside far ones, with three seeds pooled | For a lasting slowdown, but not for one seed. Over twelve seeds the mean ratio is 1.08, and was 1.07. Seed 0 alone gives 1.24, against a limit of 1.2, and no other is over 1.1. Why was not traced. |
| A fenced write first waits for another to be the combiner; sections are read after 13 s, not 9 | Yes, by reading. The assertions stand. |
| `doctor`'s suggestion, the typed tables' comparison, and the caps on modules | Yes, by reading. Each asks for more. |
| In the test of a paused carrier, the secret's writer first waits for another to be the combiner | Yes, by reading. It still needs a carrier to be paused with the secret, and now fails where it hung. |

## Synopses, six seeds and benchmarks

A model that wrote none of these changes checked them.

| Change | As strict? |
|---|---|
| Flags are compared with a command's synopsis, not its table | For flags, yes. It failed for each of six plants: a flag dropped from a first or a later line, added, moved to a neighbour or without its short form, and a synopsis dropped. A command no longer needs a heading of its own. |
| Near writers beside far ones, with six seeds pooled at 1.15 | Stricter for a lasting slowdown, as below. It was looser for one seed: with seed 0's later waits doubled, the pool gave 1.147 and passed. Each seed must now also stay under 1.4. |
| Six tests moved to `tests/benchmarks` | Their assertions are the same, and none injects a fault, though two model a host that is short of cores. But they run only before a release, and three also bound the longest wait. |

The planted slowdown lengthened the near writers' link as the far ones joined. These are seeds 0 to 17, in virtual time:

| Added to the link | Ratio over all seeds | Single seeds that fail at 1.2 | Pools of six that fail at 1.15 |
|---|---|---|---|
| Nothing | 1.085 | 1 of 18, which is seed 0 | 0 of 3 |
| 2 ms | 1.13 | 1 | 1 |
| 4 ms | 1.16 | 6 | 2 |
| 6 ms | 1.20 | 9 | 3 |
| 9 ms | 1.25 | 16 | 3 |
| 20 ms | 1.49 | 18 | 3 |

Seed 0's 1.24 looks like chance. Sleeping the same two minutes in steps of 0.25 s gave 1.11, with one near combiner throughout.
