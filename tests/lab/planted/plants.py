"""Bugs to plant in the product, one at a time. Each wraps one function, and names the rules that it should break."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from bucketlog.bucket import timekeeping
from bucketlog.bucket.interface import WHATEVER, Hint, NotModified, Unknown
from bucketlog.checkout.checkout import Checkout
from bucketlog.copies import backup, move
from bucketlog.copies.backup import Copier
from bucketlog.environment import Environment
from bucketlog.errors import HistoryGone, NotRestored, Unavailable
from bucketlog.history.revert import Revert
from bucketlog.jobs import holds, keys, ledger
from bucketlog.jobs import manage as management
from bucketlog.jobs import submit as submissions
from bucketlog.jobs.attempt import LiveAttempt
from bucketlog.jobs.custody import Custody
from bucketlog.jobs.execution import Executor
from bucketlog.jobs.hold_board import HoldBoard
from bucketlog.jobs.holds import HoldsEdit
from bucketlog.jobs.manage import UndoneJobs
from bucketlog.jobs.masking import Masker
from bucketlog.jobs.scheduler import Scheduler
from bucketlog.leases import fences
from bucketlog.leases.deadline import LeaseDeadline
from bucketlog.leases.expiry import Observations
from bucketlog.leases.heartbeat import Heartbeat, Revoked
from bucketlog.leases.holdings import Holdings
from bucketlog.leases.sweeper import Reprieve
from bucketlog.local.copy import CopyStatus, LocalView
from bucketlog.local.shared_runs import SharedRuns
from bucketlog.local.view import Tables
from bucketlog.protocol import names
from bucketlog.protocol.forejudge import Forejudgement
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import Post, window_of
from bucketlog.protocol.write_state import Stage
from bucketlog.replica import residence
from bucketlog.replica.bulletin import Bulletin
from bucketlog.replica.replica import Replica
from bucketlog.resets.reset import Replacement
from bucketlog.resets.standing import examine
from bucketlog.writer import doubts
from bucketlog.writer.bell import Bell
from bucketlog.writer.doubts import Doubts
from bucketlog.writer.large import LargeCommit
from bucketlog.writer.pending import PendingWrites, Write
from bucketlog.writer.poster import Poster
from bucketlog.writer.swaps import Swaps
from bucketlog_lab.simulation import BucketClient
from bucketlog_lab.simulation.plan import RELOCATE, STRICT_THEMES


@dataclass
class Plant:
    owner: object
    function: str
    bug: Callable  # takes the real function, then its arguments
    breaks: set[str]
    needs: set[str]  # the search uses only these activities and faults, which makes it some ten times shorter

    def planted(self):
        real = getattr(self.owner, self.function)
        return mock.patch.object(self.owner, self.function, lambda *args, **kwargs: self.bug(real, *args, **kwargs))


PLANTS: dict[str, Plant] = {}


def plant(owner, function, *, breaks, needs=()):
    def register(bug):
        PLANTS[bug.__name__] = Plant(owner, function, bug, set(breaks), set(needs))

    return register


# Leases


@plant(Heartbeat, "read", breaks=["two holders"], needs=["hold lock", "unreadable heartbeats"])
async def an_error_is_read_as_a_free_lease(read, *args):
    found = await read(*args)
    return Revoked() if isinstance(found, Unknown) and found.hint is not Hint.MISSING else found


@plant(Heartbeat, "read", breaks=["two holders"], needs=["hold lock"])
async def a_404_is_read_as_a_free_lease(read, *args):
    found = await read(*args)
    return Revoked() if isinstance(found, Unknown) and found.hint is Hint.MISSING else found


@plant(
    Judge,
    "refusal",
    breaks=["write after its grant closed"],
    needs=["burst", "hold lock", "stall a holder", "echoed posts"],
)
def there_is_no_fence(refusal, judge, request):
    return refusal(judge, replace(request, fences=[]))


@plant(LeaseDeadline, "note_renewal", breaks=["two holders"], needs=["hold lock", "slow heartbeat then cut off"])
def the_deadline_counts_from_the_reply(note_renewal, deadline, sent_at):
    note_renewal(deadline, deadline._env.moment())


@plant(Observations, "time_left_s", breaks=["two holders"], needs=["hold lock"])
def expiry_counts_from_the_grant_not_the_last_renewal(time_left_s, observations, grant):
    return grant.granted_at + grant.ttl_s - observations._checkout.env.wall_time()


@plant(Environment, "age_s", breaks=["two holders", "stale read"], needs=["hold lock", "put", "get", "freeze"])
def time_asleep_is_not_counted(age_s, env, moment):
    return env.now() - moment.uptime


@plant(fences, "_entered_blocks", breaks=["write after its grant closed"], needs=["hold lock", "pause"])
def a_write_from_a_pool_is_not_fenced(entered_blocks, checkout):
    return entered_blocks(checkout) or [SimpleNamespace(fence=None)]


@plant(fences, "_scope", breaks=["write after its grant closed"], needs=["hold lock", "pause"])
def a_write_through_another_handle_is_not_fenced(scope, checkout):
    return checkout


# Jobs

NEEDLESS = ["needless start", "job spent"]


@plant(Custody, "regain", breaks=NEEDLESS, needs=STRICT_THEMES["outages"])
async def an_outage_ends_the_attempt(regain, custody):
    return False


@plant(Reprieve, "left_s", breaks=NEEDLESS, needs=STRICT_THEMES["outages"])
def a_watcher_takes_over_as_soon_as_the_bucket_is_back(left_s, *args, **kwargs):
    return 0.0


@plant(Holdings, "_check_head", breaks=NEEDLESS, needs=STRICT_THEMES["slow links"])
async def a_lease_waits_for_the_restore(check_head, holdings):
    pass


@plant(Custody, "is_mine", breaks=["write after its grant closed"], needs=["work", "submit", "pause", "cut off"])
def a_runner_takes_back_a_job_that_another_has_started(is_mine, custody, attempt):
    return True


@plant(Executor, "_call", breaks=["ran beside itself"], needs=["restart own job"])
async def a_callable_that_will_not_stop_is_forgotten(call, executor, function, job, tenure, stop, ending):
    try:
        await call(executor, function, job, tenure, stop, ending)
    finally:
        ending.straggler = None


@plant(LiveAttempt, "_close", breaks=["output logged"], needs=["work", "submit"])
def what_a_job_raised_goes_into_the_ledger(close, attempt, outcome, error, *result):
    return close(attempt, outcome, attempt._ending.exception or error, *result)


@plant(management, "cancellation", breaks=["write after cancel"], needs=["work", "submit", "cancel or retry"])
def a_cancel_leaves_the_fence_open(cancellation, entry, now):
    if (request := cancellation(entry, now)) is None:
        return None
    changes = dict(zip(request.writes.keys, request.writes.values, strict=True))
    changes.pop(keys.grant_key(entry.id), None)
    return replace(request, writes=ledger.writes_of(changes))


@plant(UndoneJobs, "note", breaks=["job outlived its rewind"], needs=["submit with records", "rewind"])
def a_rewind_leaves_the_jobs(note, jobs, undone):
    pass


# Pipelines

_PIPELINES = ["work on pipelines", "submit pipeline"]


@plant(HoldsEdit, "_count_down", breaks=["started before its dependencies"], needs=_PIPELINES)
def the_first_dependency_to_end_releases_the_job(count_down, edit, id):
    edit._changes[keys.unmet_key(id)] = None
    edit._release(id)


@plant(HoldsEdit, "request", breaks=["did not finish"], needs=_PIPELINES)
def dependencies_that_end_together_each_leave_it_to_the_other(request, edit, **options):
    return replace(request(edit, **options), at_least=[])


@plant(HoldsEdit, "request", breaks=["over its limit"], needs=_PIPELINES)
def a_permit_is_given_by_a_count_that_was_read_earlier(request, edit, **options):
    return replace(request(edit, **options), at_most=[])


@plant(
    HoldsEdit,
    "_has_ended",
    breaks=["over its limit", "started before its dependencies"],
    needs=[*_PIPELINES, "steer jobs"],
)
def a_cancelled_job_has_ended_while_its_code_runs(has_ended, edit, id, job):
    return job.state != "pending"


@plant(holds, "_objection", breaks=["started before its dependencies"], needs=_PIPELINES)
def a_failed_dependency_counts_as_done(objection, id, job, when):
    return None


@plant(holds, "_objection", breaks=["groundless cancel"], needs=_PIPELINES)
def a_failure_cancels_even_those_that_wait_for_any_end(objection, id, job, when):
    return objection(id, job, "done")


@plant(HoldBoard, "settle", breaks=["did not finish"], needs=[*_PIPELINES, "steer jobs"])
def nobody_follows_up_a_job_that_the_first_release_ended(settle, board, read, now):
    settle(board, read, now)
    board.ended.clear()


@plant(LiveAttempt, "claim", breaks=["started while paused"], needs=[*_PIPELINES, "steer runners"])
def a_claim_trusts_that_its_queue_is_still_open(claim, attempt, *after):
    attempt._expect = [(key, version) for key, version in attempt._expect if not key.startswith(keys.PAUSES)]
    return claim(attempt, *after)


@plant(holds, "leave_to_run", breaks=["over its limit"], needs=[*_PIPELINES, "stall a holder", "pause"])
def a_lost_job_goes_on_without_its_permit(leave_to_run, state, id, name):
    expect = leave_to_run(state, id, name)
    return [] if expect is None and ledger.load(state, id).stored.state == "lost" else expect


@plant(Masker, "feed", breaks=["secret shared"], needs=_PIPELINES)
def output_is_shared_as_it_is(feed, masker, data, **options):
    return data


# Times


@plant(timekeeping, "_agree", breaks=["started too soon", "forgot too soon"], needs=STRICT_THEMES["schedules"])
def one_date_is_believed(agree, one_s, other_s):
    return True


@plant(submissions, "redate", breaks=["started too soon"], needs=STRICT_THEMES["delays"])
async def a_delay_counts_from_the_submitters_date(redate, checkout, jobs):
    return False


@plant(Scheduler, "_due_request", breaks=["slot run twice"], needs=["keep schedule"])
def each_runner_follows_its_own_file(due_request, scheduler, view):
    for each in scheduler._followed:
        if each.entry.record:
            each.entry = replace(each.entry, record=replace(each.entry.record, terms=each.own))
    return due_request(scheduler, view)


# Reads


@plant(BucketClient, "get", breaks=["stale read"], needs=["put", "sync", "cut off"])
async def a_failed_poll_is_taken_for_a_304(get, client, key, **options):
    reply = await get(client, key, **options)
    return NotModified() if isinstance(reply, Unknown) and options.get("unless_etag") else reply


@plant(
    Checkout,
    "read",
    breaks=["wrong read", "stale read", "went backwards"],
    needs=["put", "get", "crash between disk writes", "empty disk"],
)
async def a_failed_restore_is_read_as_an_empty_store(read, checkout, reader, max_staleness_s):
    try:
        return await read(checkout, reader, max_staleness_s)
    except NotRestored:
        return reader(empty_view(checkout))


@plant(Checkout, "sync", breaks=["stale read"], needs=["put", "get", "cut off"])
async def a_failed_catch_up_answers_from_the_local_copy(sync, checkout):
    try:
        return await sync(checkout)
    except Unavailable:
        return checkout.position


def empty_view(checkout):
    return LocalView(CopyStatus(genesis(checkout.store_id, bytes(8), 0), "", None), Tables([]))


# A machine's cache


@plant(Bulletin, "news", breaks=["stale read"], needs=["put", "get", "scan", "cut off"])
def news_is_dated_when_it_is_read(news, bulletin):
    found, env = news(bulletin), bulletin._env
    return found and replace(found, sent_at=env.now(), sent_wall=env.wall_time())


@plant(Replica, "sync", breaks=["stale read"], needs=["put", "get"])
async def news_from_before_a_read_makes_it_current(sync, replica, *, whole=False):
    await replica.take_news()
    if whole or replica.is_damaged or not (replica.bulletin and replica.header and replica.bulletin.news()):
        await sync(replica, whole=whole)


@plant(SharedRuns, "_once", breaks=["wrong read", "groundless error"], needs=["put many", "scan"])
def a_shared_run_is_named_by_its_end_alone(once, runs, table_set, name, build):
    return once(runs, table_set, name.split()[-1], build)


# Writes


@plant(PendingWrites, "read_decisions", breaks=["applied twice"], needs=["add", "doubtful writes"])
async def a_retry_does_not_look_for_its_first_try(read_decisions, pending, through):
    for write in pending.waiting():
        if write.may_land and write.seen.round < through.round:
            write.seen = through
            write._note_if_dead()


@plant(RecentRounds, "proves_undecided", breaks=["applied twice"], needs=["burst", "echoed posts"])
def the_combiner_has_no_duplicate_check(proves_undecided, recent, proposal):
    return True


@plant(Write, "give_up", breaks=["refused write applied"], needs=["put", "doubtful write then cut off"])
def a_timeout_is_reported_as_not_written(give_up, write, cause):
    write.stage = Stage.UNSENT
    give_up(write, cause)


@plant(doubts, "_may_be_saved", breaks=["refused write applied"], needs=["impatient reset"])
def an_interruption_names_no_write(may_be_saved, write):
    return False


@plant(Doubts, "ids", breaks=["caller's order"], needs=["burst", "change of mind", "echoed posts"])
def a_write_does_not_wait_for_an_abandoned_one(ids, doubts):
    return []


@plant(PendingWrites, "read_decisions", breaks=["refused write applied"], needs=["put", "doubtful writes"])
async def a_412_is_taken_for_a_refusal(read_decisions, pending, through):
    for write in pending.waiting():
        if write.may_land and write.seen.round < through.round:
            write.result.set_exception(Unavailable("Another write came first, so nothing was written."))
    await asyncio.sleep(0)


@plant(Judge, "refusal", breaks=["not serializable"], needs=["keep set small"])
def scanned_ranges_are_not_checked(refusal, judge, request):
    return refusal(judge, replace(request, ranges=[]))


@plant(Judge, "refusal", breaks=["precondition ignored"], needs=["swap", "put"])
def absence_is_not_checked(refusal, judge, request):
    return refusal(judge, replace(request, expect=[(key, version) for key, version in request.expect if version]))


@plant(Checkout, "outcome", breaks=["refused write applied"], needs=["put", "settle", "stalled writes"])
async def outcome_takes_undecided_for_refused(outcome, checkout, id):
    window, at = window_of(id), (await checkout.head()).position
    with suppress(HistoryGone):
        return await checkout._replica.find_decision(id, window.start - 1, min(at.round, window[-1]))


# The bell, turns, and judging ahead


@plant(Bell, "listen", breaks=["applied twice"], needs=["burst", "echoed rings"])
async def a_ring_is_taken_for_news(listen, bell):
    """It is vouched for up to the newest round, as if its writer had only just sent it."""
    if isinstance(ring := await listen(bell), Post):
        at = HeadBytes(bell._client.bucket._bucket.read(names.HEAD)).header.position
        for proposal in ring.all_proposals():
            proposal.seen_round, proposal.seen_chain = at.round, at.chain
    return ring


@plant(Poster, "post", breaks=["refused write applied", "applied twice"], needs=["burst", "unsent posts"])
async def a_post_that_was_never_sent_is_forgotten_though_it_rang(post, poster, writes, *args):
    if not (is_stored := await post(poster, writes, *args)):
        for write in writes:
            if write.stage is Stage.IN_DOUBT:
                write.stage, write.id = Stage.UNSENT, b""
    return is_stored


@plant(Swaps, "swap", breaks=["saved write lost", "one order"], needs=["burst", "put many", "stall a turn"])
async def a_turn_is_trusted_to_keep_others_out(swap, swaps, head, etag, *args):
    return await swap(swaps, head, WHATEVER if head.combining.turn_ms else etag, *args)


@plant(Forejudgement, "note_changes", breaks=["wrong sum", "bound ignored"], needs=["burst", "transfer"])
def a_judgement_ahead_is_never_brought_up_to_date(note_changes, judgement, keys):
    pass


@plant(LargeCommit, "carry", breaks=["wrong count"], needs=["burst", "put many", "delete prefix"])
async def a_prefix_is_counted_as_it_was_when_prepared(carry, large, changes):
    large._judgement.note_changes(changes.keys)


@plant(Judge, "_keys_under", breaks=["wrong changes", "wrong count"], needs=["burst", "delete prefix"])
def a_prefix_spares_what_its_own_round_wrote(keys_under, judge, prefixes):
    return (key for key in keys_under(judge, prefixes) if key not in judge._written)


@plant(Judge, "_value", breaks=["bound ignored", "wrong sum", "wrong changes"], needs=["burst", "transfer", "patch"])
def sums_and_patches_start_from_the_round_before(value, judge, key):
    return entry[0] if (entry := judge._state.get(key)) else None


@plant(Judge, "_commit", breaks=["bound ignored"], needs=["transfer"])
def an_upper_bound_is_ignored(commit, judge, draft, proposal, request, attached):
    commit(judge, draft, proposal, replace(request, at_most=[]), attached)


# Upkeep


@plant(names, "named_from", breaks=["live object deleted"], needs=["collect", "put many", "pause"])
def collection_has_no_floor(named_from, key, floor):
    return True


@plant(Replacement, "carry", breaks=["wrong read"], needs=["import", "put many", "scan"])
def an_import_drops_the_writes_made_during_it(carry, replacement, changes):
    if replacement.went_back_to is not None or not any(part.ref.imported for part in replacement.parts):
        carry(replacement, changes)


# History


@plant(Revert, "_plan_at", breaks=["wrong changes"], needs=["burst", "revert"])
def a_revert_expects_only_its_first_key(plan_at, *args):
    plan = plan_at(*args)
    del plan.request.expect[1:]
    return plan


# Backups and moves

MOVING = [RELOCATE, "put", "put many", "snapshot", "collect"]


@plant(Copier, "_copy_attachments", breaks=["live object deleted"], needs=MOVING)
async def a_backup_leaves_out_attachments(copy_attachments, copier, head, frames):
    pass


@plant(backup, "garbage_test", breaks=["live object deleted"], needs=MOVING)
async def a_backup_is_pruned_by_age_alone(garbage_test, client, head, history_s):
    return lambda key: not names.named_from(key, head.index.floor)


@plant(move, "replace_head", breaks=["move lost a round"], needs=[*MOVING, "burst"])
async def a_move_closes_whatever_head_is_there(replace_head, client, replaces, body):
    return await replace_head(client, (await examine(client)).replaces, body)


@plant(move, "replace_head", breaks=["two live stores"], needs=[*MOVING, "burst"])
async def a_move_opens_without_proof_that_it_closed(replace_head, *args):
    return await replace_head(*args) or True


@plant(move, "replace", breaks=["live object deleted"], needs=MOVING)
def a_move_leaves_the_floor_where_it_was(replace, index, floor):
    return index


@plant(move._Mover, "_hand_over", breaks=["two holders"], needs=[RELOCATE, "hold lock"])
def a_move_forgets_the_heartbeats(hand_over, mover, last, heartbeats):
    return hand_over(mover, last, [])


@plant(residence, "home_of", breaks=["two live stores"], needs=MOVING)
def a_copy_takes_writes(home_of, index):
    return None
