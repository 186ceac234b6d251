"""Sizes and intervals. No promise depends on them: the simulation shrinks them to reach rare paths quickly."""

import msgspec


class Tuning(msgspec.Struct, frozen=True, kw_only=True):
    # The log
    window_rounds: int = 512  # how long a proposal stays valid
    proposal_lifetime_s: float = 60.0  # combiners ignore older posts
    attachment_bytes: int = 64 << 10  # larger commits are uploaded first and referred to,
    hefty_bytes: int = 16 << 10  # and so are these, if they come one after another
    announced_bytes: int = 8 << 20  # a larger attachment is announced to the other writers, who are given time
    announced_bytes_per_s: float = 20e6  # to fetch it at this rate
    large_keys: int = 2000  # a commit that reads or writes more is judged ahead by its writer,
    large_bytes: int = 10 << 20  # and so is one whose judging parses and produces more
    shared_keys: int = 100_000  # one with more keys, or over `round_bytes`, also takes a round of its own
    round_reads: int = 40_000  # a round ends once judging it has read this many records,
    round_bytes: int = 16 << 20  # or parsed and produced this much
    standing_s: float = 10.0  # how long a combiner listens for the bell after the last post
    listen_gap_s: float = 0.025  # between its reads of the bell, and its listings
    bell_factor: float = 3.0  # times as often in a peak, when each ring is soon overwritten
    lag_s: float = 0.2  # a writer asks for answers if its polls take this much longer than its small requests
    seal_bytes: int = 32 << 10  # unsealed rounds in `head` before they are copied to a segment
    inline_min_bytes: int = 16 << 10  # sealed rounds stay in `head` up to this size,
    inline_recent_s: float = 4.0  # or while they are this young,
    inline_max_bytes: int = 1 << 20  # up to this size
    replay_bias_bytes: int = 8 << 20  # a restore must save this much to be chosen over a replay

    # Sections of `head`, in a store that has channels
    sections_from_bytes_per_s: float = 2000.0  # they are written once the log has been this fast
    sections_after_s: float = 10.0  # for this long,
    section_quiet_s: float = 60.0  # until it has been slower for this long. One shrinks after as long
    section_keep_s: float = 6.0  # of entries, at least
    section_moved_s: float = 10.0  # how long its old place points to the new
    section_least_bytes: int = 2 << 10
    section_body_bytes: int = 4 << 10  # larger changes stay in their frame, if they are over a quarter of it
    sections_most_bytes: int = 8 << 20
    narrow_from_bytes_per_s: float = 4000.0  # a checkout on demand follows only its sections once the log is this fast,
    narrow_share: float = 0.25  # if they are no more than this share of it,
    narrow_sample_s: float = 5.0  # as measured for this long,
    narrow_window_s: float = 60.0  # and again this often
    narrow_after_s: float = 60.0  # and if nothing has needed the whole log for this long

    # Leases
    first_reprieve_s: float = 11.0  # a new runner ends no job's lease sooner: a holder's request may hang for 8 s
    max_ttl_s: float = 300.0  # also the wait after `recover`, so all members of a store must have the same

    # Polling
    quickest_poll_s: float = 0.3  # of a quiet log,
    busy_poll_s: float = 0.15  # and of one to which others are writing, if the budget has room
    polls_per_checkout: float = 1.0  # the default budget, a second, for each that is awake,
    least_polls_per_s: float = 300.0  # but between this
    most_polls_per_s: float = 1875.0  # and this.
    polls_per_machine: float = 0.73  # A large fleet gets so many instead,
    large_fleets_polls_per_s: float = 3600.0  # up to this, which leaves a third of S3's reads for all else
    sharing_exponent: float = 0.12  # a machine's share of polls is its number of checkouts to this power,
    far_share: float = 1.25  # and this much more if it is far
    hot_commits_per_s: float = 13.0  # nearly half of all commits come in peaks, so above this rate
    hot_factor: float = 2.0  # polls come this many times as often,
    hot_s: float = 0.6  # for this long
    burst_crowd: int = 150  # with this many writers at once, followers slow down instead. Two peaks stay under it
    idle_after_s: float = 60.0
    idle_poll_s: float = 15.0
    mirror_poll_s: float = 0.125  # the quickest, of a mirror: each poll costs a laptop about 1 ms of CPU
    mirror_budget_factor: float = 3.0  # it takes this many times the store's budget, at a seventh of the price,
    most_mirror_polls_per_s: float = 20_000.0  # and by default no more than this
    mirror_checks_per_s: float = 20.0  # the fleet's reads of `head` meanwhile,
    mirror_check_s: float = 1.0  # and the least time between one machine's

    # The local copy
    block_records: int = 64  # and blocks to an index page
    part_records: int = 250_000
    tail_changes: int = 40_000  # changes held as rounds before they are sorted into a run
    tail_rounds: int = 1024  # or this many rounds,
    tail_bytes: int = 16 << 20  # or this size in memory
    kept_rounds: int = 128  # rounds kept locally after that, for writers and watchers,
    kept_bytes: int = 4 << 20  # up to this size
    fold_share: float = 0.08  # runs are folded into the parts when they reach this share of them,
    fold_min_tails: int = 12  # and hold this many tails' worth of changes
    worker_records: int = 500_000  # a fold of more records than this uses worker processes
    worker_changes: int = 20_000  # and so does sorting this many, in a process that is making rounds
    shared_pass_records: int = 600_000  # a question about more records than this uses worker processes too
    cache_bytes: int = 2 << 30  # of cached parts that no checkout on the machine uses
    fetched_bytes: int = 1 << 30  # of what the machine's checkouts on demand have fetched, and do not keep
    fetch_ahead_bytes: int = 32 << 10  # so many cost less than a round trip that they may save

    # Imports
    import_commit_bytes: int = 1 << 20  # records up to this size are an ordinary commit, not a new snapshot,
    import_commit_share: float = 0.25  # and so are those up to this share of the last snapshot's size
    import_chunk_lines: int = 400_000  # sorted in memory at once,
    import_chunk_bytes: int = 32 << 20  # up to this size
    import_worker_bytes: int = 4 << 20  # a chunk this large goes to a worker process
    import_merged_runs: int = 160  # read at once; at least 2

    # Files
    file_piece_bytes: int = 8 << 20

    # Jobs
    job_prune_interval_s: float = 3600.0

    # Upkeep
    upkeep_check_s: float = 1.0  # how often an open database asks itself, with no request, whether upkeep is due
    upkeep_stagger_s: float = 20.0  # bystanders wait up to this long before they step in
    parting_upkeep_s: float = 5.0  # the most that overdue upkeep adds to a short-lived writer's exit,
    parting_rest_s: float = 3600.0  # and how long its checkout then leaves what did not fit
    merge_segments: int = 3  # a merge is due when it would leave this many fewer
    merge_least_bytes: int = 512 << 10  # the newest segments merge up to this size, and older ones into larger,
    merge_most_bytes: int = 8 << 20  # up to this size while the log is under 128 times it
    outlined_bytes: int = 256 << 10  # a merged segment of this size gets an outline of its keys
    layered_least_bytes: int = 4 << 20  # a smaller base is simply rewritten
    layer_log_bytes: int = 512 << 10  # a layer is due when the log after the last snapshot is this long,
    layer_every_s: float = 30.0  # but no sooner than this
    streamed_bytes: int = 64 << 20  # of parts that a checkout on demand folds at once, to make a base
    most_layers: int = 6
    passing_log_share: float = 1.0  # of what a checkout on demand keeps: the most log that it reads to pass a base
    inline_list_bytes: int = 1 << 10  # a longer list of tables is a piece of its manifest, which a machine fetches once
    layers_share: float = 0.5  # of the base's size, at which a new one does not wait for its turn in the history
    near_s: float = 0.035  # a checkout that is further from the bucket leaves a large store's snapshots to others,
    far_wait_factor: float = 3000.0  # for this many times the difference
    snapshot_share: float = 0.01  # a base is due only when the log after the last is this share of its size,
    snapshot_least_bytes: int = 2 << 20  # and at least this long
    snapshot_every_s: float = 600.0  # but seldom sooner than this, which is also how long a replaced one stays
    carried_bytes: int = 1 << 20  # a reset rebuilds its parts rather than carry more of other writers' changes
    collect_every_s: float = 3600.0
    collect_least_bytes: int = 128 << 10  # of new log, before a collection that drops no snapshot is worth making
    collect_grace_s: float = 3600.0  # spares running uploads
    kept_snapshots: int = 6  # bases, spread over the history, beside the newest and those of resets
    expiry_records: int = 5000  # deleted by one commit,
    expiry_rest_factor: float = 2.0  # and the pause after it while others write, in times what it took
    upkeep_crowd: int = 50  # with this many writers at once, snapshots and collection wait
    census_period_s: float = 600.0  # how long a machine's marker lasts
