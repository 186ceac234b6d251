# Promises and their tests

The argument for each [guarantee](../docs/guarantees.md) in full, with the tests that hold it. Run one with
`./run test -k NAME`.

## 1. Saved

**A write counts as saved only when it is durably in the bucket, under the current lineage, and its lease's generation
still matched at that moment. Saved writes survive the loss of any checkout.**

A write is saved by the one PUT of `head` that holds its round. That PUT names the ETag at which the round was judged, so
order, lineage, preconditions and leases are checked in the same step. No two heads have the same bytes, so a paused
writer's ETag never matches again. A round leaves `head` only once its segment is confirmed, and collection obeys the
[floor rule](../docs/format.md). None of this uses a clock.

Only a [rewind](../docs/operations.md) or a later write undoes a saved one. If the bucket itself loses data,
[`recover`](../docs/recovery.md#recover) keeps what one checkout and the bucket still hold.

- `test_saved_writes_survive_the_loss_of_their_checkout`
- `test_a_paused_writer_cannot_overwrite_what_was_saved_meanwhile`
- `test_a_write_after_its_grant_closed_in_the_same_round_is_refused`
- `test_old_lineages_and_late_rounds_are_refused`
- `test_a_large_commit_is_atomic_and_kept_out_of_head`

### Saved, refused or unknown

A **saved** write is in the log, once. A **refused** one, which raises `Conflict`, `LeaseLost`, `Unavailable` or
`InvalidInput`, is not in the log and never will be. After `OutcomeUnknown` it is **unknown**: it may be in the log, or
land later, but at most once.

Once anything may have been sent, only the log can prove a refusal: a PUT that timed out may still land, and a 412 may
follow our own success. Each write has an id, which the log decides at most once. A write that is running out of time
proposes to cancel its id, and the first decision wins. It is unknown only if that cannot be settled either.
`outcome ID` does the same later, for as long as that history is kept.

- `test_a_doubtful_swap_is_settled_by_the_log_and_applied_once`
- `test_a_write_that_runs_out_of_time_is_withdrawn_if_the_log_can_be_reached`
- `test_the_first_of_a_write_and_its_cancellation_wins`
- `test_duplicate_and_stale_posts_are_applied_once`

### One caller's writes land in its order

A write that is cancelled, interrupted or ends unknown is noted in the checkout. Every later write from that checkout
first settles it, and is refused if it cannot. So does a call that finds nothing to change. An abandoned write therefore
never lands on top of its caller's next one.

- `test_an_abandoned_write_never_lands_after_its_callers_next`
- `test_an_abandoned_write_cannot_land_after_a_call_that_found_nothing_to_do`
- `test_a_timeout_names_the_write_that_it_cut_short`

### Every writer gets through

While the bucket answers normally, a write is decided within 3 s and twelve round trips of the furthest writer, whoever
else is writing. Each combiner that is killed meanwhile adds up to 1.5 s and five such trips. A commit of over 2,000 keys
may take twice as long, beside the time to prepare and upload it. The simulation checks this bound on random fleets. It is a matter of speed, and no promise rests on it.

- `test_every_write_is_decided_within_its_bound_in_a_random_fleet`
- `test_every_write_is_saved_within_its_bound_beside`
- `test_a_far_writer_beside_busy_near_ones`
- `test_a_large_write_beside_busy_writers`

### How late an abandoned write can land

This applies to a write whose process was killed, or that ended unknown in a checkout that writes no more.

No write lands after `outcome ID` has answered, or after its id's window of rounds has passed. The window is 512 rounds,
and grows to at most 8,192 if earlier ids ran out. Two more limits hold:

- A post in the inbox expires 60 s after the bucket's date, or the log's if that is later, which combiners check as they build each round.
- A swap of `head` fails once any other round has landed, and S3 rejects its signature after 15 minutes.

So in a quiet log the bound is 16 minutes, with one exception. If a combiner is paused between checking a post and
signing its swap, that swap can land when it wakes, unless a round has been made since.

- `test_an_abandoned_post_does_not_surface_later_in_a_quiet_log`
- `test_a_proposal_is_dead_after_its_window`
- `test_settling_an_undecided_write_stops_it_from_landing_later`

### One live store

A [move](../docs/recovery.md) closes the old place by swapping `head`, so no round can follow there, and opens the new one only
on evidence of that. It replaces every open grant's heartbeat at both places first, so no holder renews at one while a
watcher counts at the other.

- `test_a_copy_can_be_read_but_takes_no_write_lease_or_job`
- `test_a_move_that_is_killed_at_any_step_leaves_one_store_and_can_be_finished`
- `test_what_was_uploaded_to_the_old_place_is_uploaded_again`
- `test_a_holder_that_does_not_follow_can_renew_no_more`

## 2. Leases

**A job runs at most once per lease. A lease read that errors means unknown, never free. A holder stops writing before
its TTL expires, unless a renewal was confirmed.**

A grant is a commit, and only the process that proposed it starts work under it. The holder counts its deadline from
*sending* its last confirmed renewal, less a margin. A watcher counts the full TTL from *receiving* that version of the
heartbeat, and must then swap that very version for "revoked". So the holder's time ends first, and neither reads the
other's clock. [Leases](../docs/leases.md) has the rules.

A write that was sent before the deadline may land after it, but never after the grant has closed. Effects outside the
store have no such fence, and [can repeat](../docs/jobs.md).

- `test_promise_2_a_cut_off_holder_stops_before_anyone_takes_over`
- `test_promise_2_the_deadline_counts_from_the_send_and_not_the_reply`
- `test_promise_2_a_watcher_counts_from_receiving_the_reply`
- `test_promise_2_a_false_404_frees_nothing`
- `test_a_replaced_holder_saves_nothing_from_any_thread_or_handle`
- `test_a_holder_wakes_to_find_its_lease_lost`
- `test_promise_2_the_group_dies_in_time_without_its_parent`
- `test_a_frozen_runner_saves_neither_writes_nor_result`

## 3. Prefix

**Every checkout reads a prefix of the one global commit order, reports which commit it is showing, and never shows
records that no commit holds.**

The local copy changes only by applying the log, and its records and position change in one step. Each round carries a
hash of the one before, so two histories cannot be spliced, and a digest of all the records, which restores and
snapshots must match. Every byte on disk is read under a checksum.

A read may be behind by up to `max_staleness`, counted from when the request that last confirmed the copy was sent.
That request may be another process's on the [same machine](../docs/architecture.md).
Commands allow no staleness, so they ask the bucket first. A checkout always reads its own saved writes, even offline,
or else refuses the read. Its copy can go backwards only if its disk does, as in a power cut, and after a reboot it
catches up before it answers.

- `test_a_follower_shows_whole_commits_in_order_through_faults`
- `test_a_killed_process_leaves_a_true_prefix_and_no_lasting_litter`
- `test_a_flipped_bit_in_a_table_never_gives_a_wrong_answer`
- `test_another_history_is_never_spliced_on`
- `test_processes_that_share_a_checkout_read_each_others_saved_writes`

## 4. Membership

**A checkout that has never restored refuses reads with an error, rather than show an empty store. A checkout that
holds records outside the log is refused when it joins, and nothing is written.**

Every read needs the copy's position in the log, and it has none until its first restore ends. `join` checks every byte
of an existing copy, and discards it only if it can
[prove it to be part of the log](../docs/recovery.md#divergence). Only `init` makes an empty store, with
`If-None-Match`, and only where it finds no trace of one. Each process writes under a random identity, so a cloned disk
is just a checkout that is behind.

- `test_a_folder_that_never_joined_is_not_an_empty_store`
- `test_an_unfinished_restore_shows_nothing_and_keeps_its_parts`
- `test_another_stores_checkout_is_refused_until_it_is_set_aside`
- `test_of_two_racing_inits_one_wins`

## 5. Outages

**When storage is unavailable, reads and writes may be delayed or refused, never answered wrongly.**

The S3 client gives every failure one type, `Unknown`, which no caller can take for an object or an empty listing. Only
a verified `head` or a 304 shows a copy to be current, and only if its request was sent after the read began. No
confirmation survives a reboot.

- `test_an_outage_is_never_an_answer`
- `test_a_doubtful_listing_is_not_an_empty_one`
- `test_a_confirmation_does_not_survive_a_reboot`
- `test_a_current_read_is_current_even_if_the_clock_has_stopped`

## Failures that other systems have had

Each of these public reports is retold as a test of bucketlog.

| Failure | Reports | Our tests |
|---|---|---|
| wal-g: a fetch error looks like the end of the log | [1195](https://github.com/wal-g/wal-g/pull/1195) | `test_wal_g_a_failed_fetch_is_not_the_end_of_the_log`, `test_an_outage_is_never_an_answer` |
| goamz: a 403, or a missing bucket, is reported as no such object | [145](https://github.com/goamz/goamz/issues/145), [qontract-reconcile 1904](https://github.com/app-sre/qontract-reconcile/pull/1904) | `test_goamz_a_failed_read_is_never_an_empty_or_a_current_store`, `test_goamz_a_refused_read_is_not_a_free_lease` |
| restic: unreadable locks are ignored | [2715](https://github.com/restic/restic/issues/2715) | `test_restic_an_unreadable_lease_is_unknown`, `test_restic_a_damaged_or_deleted_heartbeat_repairs_itself` |
| delta-rs: a live table is reported as nonexistent | [3004](https://github.com/delta-io/delta-rs/issues/3004) | `test_delta_rs_a_store_whose_early_commits_were_collected_still_exists` |
| LiteFS: the application starts before the restore ends | [419](https://github.com/superfly/litefs/issues/419), [Litestream 364](https://github.com/benbjohnson/litestream/issues/364) | `test_litefs_nothing_is_read_or_written_before_the_first_restore_ends` |
| Litestream: writes after a restore are silently not saved | [781](https://github.com/benbjohnson/litestream/issues/781) | `test_litestream_records_with_no_position_are_refused_and_nothing_is_written`, `test_litestream_yesterdays_copy_catches_up_before_it_writes` |
| LiteFS: the same number, with a different history | [138](https://github.com/superfly/litefs/issues/138), [158](https://github.com/superfly/litefs/pull/158) | `test_litefs_the_same_number_with_a_different_history_is_never_spliced`, `test_litefs_a_lineage_that_changes_during_a_replay` |
| OpenTofu: locked out by its own lock | [4405](https://github.com/opentofu/opentofu/issues/4405), [4437](https://github.com/opentofu/opentofu/pull/4437) | `test_opentofu_a_holder_recognises_its_own_writes`, `test_unanswered_claims_and_completions_run_and_save_once` |
| Iceberg: a commit lands after being declared failed | [3717](https://github.com/apache/iceberg/pull/3717), [14583](https://github.com/apache/iceberg/issues/14583) | `test_iceberg_a_commit_that_lands_after_its_timeout_is_never_called_refused`, `test_iceberg_a_snapshot_that_lands_after_its_timeout_has_all_its_objects` |
| mountx: the server ignores conditions | [19](https://github.com/pithings/mountx/issues/19) | `test_mountx_a_server_that_ignores_conditions_is_rejected` |
| SlateDB: a zombie writes into a collected slot | [1622](https://github.com/slatedb/slatedb/issues/1622), [352](https://github.com/slatedb/slatedb/issues/352) | `test_slatedb_a_zombie_hears_saved_only_if_everyone_sees_its_write_once` |
| Litestream: retention deletes files under a restore | [1270](https://github.com/benbjohnson/litestream/issues/1270), [1307](https://github.com/benbjohnson/litestream/issues/1307) | `test_litestream_a_restore_replans_when_retention_deletes_its_files` |
| wal3: collection deletes after losing its swap | [4972](https://github.com/chroma-core/chroma/pull/4972) | `test_wal3_collectors_delete_nothing_unless_their_floor_is_committed`, `test_wal3_upkeep_that_is_stopped_at_every_step_harms_nothing` |
| restic: work continues after standby | [3569](https://github.com/restic/restic/pull/3569) | `test_restic_no_write_of_a_paused_holder_follows_the_takeover` |
| Kubernetes: a hung renewal outlasts the lease | [44887](https://github.com/kubernetes/kubernetes/issues/44887), [restic 4304](https://github.com/restic/restic/pull/4304) | `test_kubernetes_a_hung_renewal_does_not_outlast_the_lease`, `test_kubernetes_a_late_grant_starts_nothing`, `test_kubernetes_an_upload_does_not_cost_the_lease` |
| DynamoDB lock client: a dead holder's lock never expires | [44](https://github.com/awslabs/amazon-dynamodb-lock-client/issues/44), [99](https://github.com/awslabs/amazon-dynamodb-lock-client/pull/99) | `test_dynamodb_short_lived_processes_see_a_dead_holder_expire` |
| wal-g: only the first 1,000 keys are listed | [44](https://github.com/wal-g/wal-g/issues/44) | `test_wal_g_bad_listings_hide_no_segment_job_or_store`, `test_wal_g_short_pages_hide_no_lease_and_delete_no_heartbeat`, `test_wal_g_collection_reads_every_page_or_deletes_nothing` |
| Litestream: large restores die on dropped connections | [1077](https://github.com/benbjohnson/litestream/issues/1077), [1306](https://github.com/benbjohnson/litestream/pull/1306), [1528](https://github.com/benbjohnson/litestream/pull/1528), [1472](https://github.com/benbjohnson/litestream/pull/1472) | `test_litestream_a_restore_outlasts_cut_bodies_a_silent_stream_and_throttling`, `test_a_cut_body_is_never_accepted` |
| Litestream: LIST is nearly the whole bill | [234](https://github.com/benbjohnson/litestream/issues/234), [1172](https://github.com/benbjohnson/litestream/issues/1172) | `test_litestream_an_idle_fleets_bill_does_not_grow_with_history`, `test_litestream_idle_checkouts_fit_a_budget_that_falls_under_throttling` |
| delta-rs: writers run out of retries | [3066](https://github.com/delta-io/delta-rs/issues/3066), [3736](https://github.com/delta-io/delta-rs/issues/3736) | `test_delta_rs_many_writers_are_each_saved_once_with_few_requests` |
