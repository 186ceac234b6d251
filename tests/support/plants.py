"""Bugs to plant in the product, one at a time. Each wraps one function, and names the rules that it should break."""

import asyncio
import base64
import math
from collections.abc import Callable
from contextlib import contextmanager, nullcontext, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from itertools import pairwise
from unittest import mock

from msgspec.structs import astuple, replace

from bucketlog.bucket import timekeeping
from bucketlog.bucket.interface import WHATEVER, Fetched, Hint, NotModified, Unknown
from bucketlog.checkout.checkout import Checkout
from bucketlog.copies import backup, move
from bucketlog.copies.backup import Copier
from bucketlog.environment import Environment
from bucketlog.errors import HistoryGone, NotRestored, Unavailable
from bucketlog.history.later_writes import LaterWrites
from bucketlog.history.revert import Revert
from bucketlog.job_clock import JobClockState, current_clock
from bucketlog.jobs import cron
from bucketlog.jobs.ledger import holds, hooks, keys, ledger, manage, submit
from bucketlog.jobs.ledger.holds import HoldsEdit
from bucketlog.jobs.ledger.manage import UndoneJobs
from bucketlog.jobs.output.masking import Masker
from bucketlog.jobs.runner.attempt import LiveAttempt
from bucketlog.jobs.runner.custody import Custody
from bucketlog.jobs.runner.execution import Executor
from bucketlog.jobs.runner.hold_board import HoldBoard
from bucketlog.jobs.runner.scheduler import Scheduler
from bucketlog.leases.deadline import HeartbeatDeadline, LeaseDeadline
from bucketlog.leases.fencing import fences
from bucketlog.leases.grants import BROKEN
from bucketlog.leases.heartbeat import Heartbeat, Revoked
from bucketlog.leases.holding.keeper import Holdings
from bucketlog.leases.holding.side_keeper import Renewals
from bucketlog.leases.holding.side_loop import SideLoop
from bucketlog.leases.watching.observations import Observations
from bucketlog.leases.watching.reprieve import Reprieve
from bucketlog.local import on_demand_stage, thin_view
from bucketlog.local.copy import CopyStatus, LocalView
from bucketlog.local.merge import select, without_deletions
from bucketlog.local.owed import Owed, OwedRound
from bucketlog.local.shared_tables import SharedTables
from bucketlog.local.thin import Reach
from bucketlog.local.thin_view import ThinView
from bucketlog.local.view import Tables
from bucketlog.maintenance import collection
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.places import whereabouts
from bucketlog.protocol import names, section_layout
from bucketlog.protocol.answers import Answer
from bucketlog.protocol.channels import Scope
from bucketlog.protocol.forejudge import Forejudgement
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head, HeadBytes, HeadHeader, Tail
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.places import Handover, closed_head
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import window_of
from bucketlog.protocol.sealed_names import Seal, _nonce
from bucketlog.protocol.sections import Gap, Short, ThinRound, Verified
from bucketlog.protocol.write_state import Stage, WriteState
from bucketlog.recovery import recovery, survey
from bucketlog.recovery.head_status import examine
from bucketlog.recovery.late_writes import LateWrites
from bucketlog.recovery.salvage import Salvage
from bucketlog.replica import narrow_reader
from bucketlog.replica.bulletin import Bulletin
from bucketlog.replica.confirmation import Confirmer
from bucketlog.replica.log import Log
from bucketlog.replica.reader import HeadRequests
from bucketlog.resets.reset import Replacement
from bucketlog.snapshots import layers
from bucketlog.snapshots.uploads import Uploaded
from bucketlog.stored_log import live_files
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.stored_log.snapshots import read_manifest
from bucketlog.writer.call import naming
from bucketlog.writer.call.pending import PendingWrites, Write
from bucketlog.writer.call.unsettled import UnsettledWrites
from bucketlog.writer.commit import Committer
from bucketlog.writer.inbox.listener import Listener
from bucketlog.writer.inbox.mailbox import OutgoingPost
from bucketlog.writer.round.builder import RoundBuilder
from bucketlog.writer.round.read_ahead import ReadAhead
from bucketlog.writer.round.rounds import Rounds
from bucketlog_lab.simulation import BucketClient
from bucketlog_lab.simulation.plan import BOTH_DATES, LAPTOPS, RELOCATE, STRICT_THEMES
from bucketlog_lab.simulation.scenario import simulate


@dataclass
class Plant:
    owner: object
    function: str
    bug: Callable  # takes the real function, then its arguments
    breaks: set[str]
    needs: set[str]  # the search uses only these activities and faults, which makes it some ten times shorter
    settings: dict  # and these parts of the plan, so that at least one seed in six catches it
    given: Callable  # a context for runs with and without the bug, which takes away the defences that would hide it

    def broken_rules(self, seed):
        with self.given():
            return {violation.rule for violation in simulate(seed, only=self.needs, **self.settings).violations}

    def planted(self):
        real = getattr(self.owner, self.function)
        return mock.patch.object(self.owner, self.function, lambda *args, **kwargs: self.bug(real, *args, **kwargs))


PLANTS: dict[str, Plant] = {}


def plant(owner, function, *, breaks, needs=(), given=nullcontext, **settings):
    def register(bug):
        PLANTS[bug.__name__] = Plant(owner, function, bug, set(breaks), set(needs), settings, given)

    return register


# Ages


@plant(Ages, "counted_through", breaks=["expired too soon"], needs=["put", BOTH_DATES], expiring=("key/",))
def two_dates_are_believed_at_any_server(counted_through, ages, keep_s):
    return math.inf


# Leases

OUSTING = {"needs": ["hold lock", "hold lock long", "oust a holder"], "fault_gap_s": 1, "fault_phase_s": 35}


@plant(Heartbeat, "read", breaks=["two holders"], needs=["hold lock", "unreadable heartbeats"])
async def an_error_is_read_as_a_free_lease(read, *args):
    found = await read(*args)
    return Revoked() if isinstance(found, Unknown) and found.hint is not Hint.MISSING else found


@plant(Heartbeat, "read", breaks=["two holders"], needs=["hold lock"])
async def a_404_is_read_as_a_free_lease(read, *args):
    found = await read(*args)
    return Revoked() if isinstance(found, Unknown) and found.hint is Hint.MISSING else found


@plant(Judge, "refusal", breaks=["write after its grant closed"], **OUSTING)
def there_is_no_fence(refusal, judge, request):
    return refusal(judge, replace(request, fences=[]))


@plant(
    HeartbeatDeadline,
    "note_renewal",
    breaks=["two holders"],
    needs=["hold lock long", "slow heartbeat then cut off"],
    latency_s=0.004,
    max_ttl_s=8,
)
def the_deadline_counts_from_the_reply(note_renewal, deadline, sent_at):
    note_renewal(deadline, deadline._env.moment())


def no_read_must_follow_the_ttl():
    return mock.patch.object(Observations, "has_outlasted_ttl", lambda *_: True)


@plant(Observations, "time_left_s", breaks=["two holders"], needs=["hold lock"], given=no_read_must_follow_the_ttl)
def expiry_counts_from_the_grant_not_the_last_renewal(time_left_s, observations, grant):
    return grant.granted_at + grant.ttl_s - observations._checkout.env.wall_time()


SHARING = {"needs": ["hold both locks", "slow heartbeat then cut off"], "fault_gap_s": 1, "fault_phase_s": 60}
BREAKING = {"needs": ["hold both locks", "break a lock"], "fault_phase_s": 35, "processes": [1] * 4, "max_ttl_s": 8}


def holders_loops_are_blocked():
    return mock.patch.object(Holdings, "_look_at_log", lambda *_: 0.0)


@plant(Holdings, "begin", breaks=["two holders"], **SHARING, processes=[1] * 4, latency_s=0.004, max_ttl_s=8)
def a_grant_that_shares_a_heartbeat_counts_from_its_own_sending(begin, holdings, *args):
    lease = begin(holdings, *args)
    lease.heartbeat.deadline.note_renewal(lease.asked_at)
    return lease


@plant(Observations, "time_left_s", breaks=["two holders"], given=holders_loops_are_blocked, **BREAKING)
def an_excluded_grant_is_free_at_once(time_left_s, observations, grant):
    return 0.0 if observations.of(grant).exclusion else time_left_s(observations, grant)


@plant(LeaseDeadline, "detach", breaks=["two holders"], given=holders_loops_are_blocked, **BREAKING)
def renewals_go_on_moving_a_broken_leases_deadline(detach, deadline, reason):
    if reason != BROKEN:
        detach(deadline, reason)


@plant(Heartbeat, "read", breaks=["two holders"], **BREAKING)
async def an_exclusion_frees_the_heartbeats_other_grants(read, heartbeat, *args):
    found = await read(heartbeat, *args)
    is_watcher = not isinstance(heartbeat._store, SideLoop)
    return Revoked() if is_watcher and getattr(found, "exclusions", None) else found


@plant(Environment, "age_s", breaks=["two holders", "stale read"], **OUSTING)
def time_asleep_is_not_counted(age_s, env, moment):
    return env.now() - moment.uptime


@plant(fences, "is_labelled", breaks=["write after its grant closed"], **OUSTING)
def a_write_from_a_pool_is_not_fenced(is_labelled, scope):
    return True


@plant(fences, "_scope", breaks=["write after its grant closed"], **OUSTING)
def a_write_through_another_handle_is_not_fenced(scope, checkout):
    return checkout, scope(checkout)[1]


# Jobs

NEEDLESS = ["needless start", "job spent"]
LONG_JOBS = ["work", "submit long job"]
QUICK_TAKEOVERS = {"fault_gap_s": 1, "first_reprieve_s": 0}


@plant(
    Custody,
    "regain",
    breaks=NEEDLESS,
    needs=[*LONG_JOBS, "whole outage"],
    processes=[1, 1],
    fault_phase_s=20,
    latency_s=0.05,
)
async def an_outage_ends_the_attempt(regain, custody):
    return False


@plant(JobClockState, "proven_s", breaks=["failed by an outage"], needs=[*LONG_JOBS, "whole outage"], timeouts_s=[2])
def a_jobs_call_gives_up_by_the_ordinary_clock(proven_s, clock_state, since, now):
    return now - since


@plant(Committer, "commit", breaks=["failed by an outage"], needs=[*LONG_JOBS, "whole outage"], timeouts_s=[2])
async def a_jobs_writes_stick_after_an_outage(commit, committer, request, sent):
    env = committer._env
    if sent.fences and (clock := current_clock()) and clock(env.now()).left_out_s > 1:
        left_s = env.patience(sent.timeout_s)
        while left_s():
            await asyncio.sleep(left_s())
        raise Unavailable("It was never sent.")
    return await commit(committer, request, sent)


WATCHING = {
    "needs": ["work", "submit", "whole outage"],
    "processes": [1] * 6,
    "fault_gap_s": 5,
    "fault_phase_s": 35,
    "latency_s": 0.004,
}


def a_watchers_test_needs_no_round():
    return mock.patch.object(Reprieve, "_may_need_commits", lambda *_: False)


@plant(Reprieve, "left_s", breaks=NEEDLESS, given=a_watchers_test_needs_no_round, **WATCHING)
def a_watcher_tests_the_bucket_but_gives_no_reprieve(left_s, *args, **kwargs):
    return 0.0


@plant(Reprieve, "__init__", breaks=NEEDLESS, **WATCHING)
def a_watcher_takes_over_as_soon_as_the_bucket_is_back(init, reprieve, *args, **kwargs):
    init(reprieve, *args, **kwargs)
    reprieve.left_s = lambda *_, **__: 0.0
    reprieve.test = lambda _: asyncio.sleep(0)  # its round would give holders the time to come back


@plant(
    Renewals,
    "_check_head",
    breaks=NEEDLESS,
    needs=["slow downloads"],
    activities={"work": 2, "submit long job": 1, "import": 3},
    processes=[1] * 4,
    neighbours=0,
    fault_phase_s=35,
    max_ttl_s=4,
    import_commit_bytes=200,
    **QUICK_TAKEOVERS,
)
async def a_lease_waits_for_the_restore(check_head, renewals):
    pass


@plant(
    Custody, "is_mine", breaks=["write after its grant closed"], needs=[*LONG_JOBS, "oust a holder"], **QUICK_TAKEOVERS
)
def a_runner_takes_back_a_job_that_another_has_started(is_mine, custody, attempt):
    return True


@plant(Executor, "_call", breaks=["ran beside itself"], needs=["restart own job"], processes=[1], fault_phase_s=60)
async def a_callable_that_will_not_stop_is_forgotten(call, executor, function, job, tenure, stop, ending):
    try:
        await call(executor, function, job, tenure, stop, ending)
    finally:
        ending.straggler = None


@plant(LiveAttempt, "_close", breaks=["output logged"], needs=["work", "submit"])
def what_a_job_raised_goes_into_the_ledger(close, attempt, outcome, error, *result):
    return close(attempt, outcome, attempt._ending.exception or error, *result)


@plant(manage, "cancellation", breaks=["write after cancel"], needs=["work", "submit", "cancel or retry"])
def a_cancel_leaves_the_fence_open(cancellation, entry, now, by=None):
    if (request := cancellation(entry, now, by)) is None:
        return None
    changes = dict(zip(request.writes.keys, request.writes.values, strict=True))
    changes.pop(keys.grant_key(entry.id), None)
    return replace(request, writes=ledger.writes_of(changes))


@plant(UndoneJobs, "note", breaks=["job outlived its rewind"], needs=["submit with records", "rewind"])
def a_rewind_leaves_the_jobs(note, jobs, undone):
    pass


# Pipelines

_PIPELINES = ["work on pipelines", "submit pipeline"]
_LOSING = {"needs": ["work on pipelines", "await a long job", "oust a holder"], **QUICK_TAKEOVERS}


@plant(hooks, "submit_hook", breaks=["hook not once"], **_LOSING | {"needs": [*_LOSING["needs"], "submit failing job"]})
def a_loss_is_not_announced(submit_hook, edit, entry, ended):
    return ended.state == "failed" and submit_hook(edit, entry, ended)


@plant(HoldsEdit, "_awaited", breaks=["started before its dependencies"], needs=_PIPELINES)
def a_job_waits_only_for_its_first_dependency(awaited, edit, job):
    return awaited(edit, replace(job, after=job.after[:1]))


@plant(
    HoldsEdit, "_awaited", breaks=["started before its dependencies"], needs=["work on pipelines", "retry a dependency"]
)
def a_dependency_that_has_ended_once_stays_met(awaited, edit, job):
    return ([], None) if job.ready_at and job.when == "ended" else awaited(edit, job)


@plant(HoldsEdit, "_rely_on", breaks=["came back from lost"], **_LOSING)
def a_lost_job_goes_on_after_others_have_acted_on_its_loss(rely_on, edit, id, job):
    pass


@plant(HoldsEdit, "request", breaks=["did not finish"], needs=_PIPELINES)
def dependencies_that_end_together_each_leave_it_to_the_other(request, edit, **options):
    return replace(request(edit, **options), at_least=[])


@plant(HoldsEdit, "request", breaks=["over its limit"], needs=["work on pipelines", "race for a permit"])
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
def nobody_follows_up_a_job_that_a_rewind_or_a_takeover_ended(settle, board, read, now):
    settle(board, read, now)
    board.ended.clear()


@plant(LiveAttempt, "claim", breaks=["started while paused"], needs=[*_PIPELINES, "steer runners"])
def a_claim_trusts_that_its_queue_is_still_open(claim, attempt, *after):
    attempt._expect = [(key, version) for key, version in attempt._expect if not key.startswith(keys.PAUSES)]
    return claim(attempt, *after)


@plant(Custody, "_own_job", breaks=["over its limit"], **_LOSING)
def a_lost_job_goes_on_without_its_permit(own_job, custody, view):
    """Two guards must fail: taking the permit back writes the job off, and resuming asks for the permit."""
    if (entry := ledger.load(view, custody.id)) and entry.stored.state == "lost" and entry.stored.name == "shard":
        entry = replace(entry, stored=replace(entry.stored, is_written_off=False))
    with mock.patch.object(ledger, "load", lambda *_: entry), mock.patch.object(HoldsEdit, "_has_turn", lambda *_: 1):
        return own_job(custody, view)


@plant(Masker, "feed", breaks=["secret shared"], needs=_PIPELINES)
def output_is_shared_as_it_is(feed, masker, data, **options):
    return data


# Times


@plant(timekeeping, "_agree", breaks=["started too soon", "forgot too soon"], needs=STRICT_THEMES["schedules"])
def one_date_is_believed(agree, one_s, other_s):
    return True


@plant(submit, "redate", breaks=["started too soon"], needs=[*STRICT_THEMES["delays"], "crash"], fault_gap_s=1)
async def a_delay_counts_from_the_submitters_date(redate, checkout, jobs):
    return False


@plant(Scheduler, "_due_request", breaks=["schedule never applied"], needs=["keep schedule"])
def each_runner_follows_its_own_file(due_request, scheduler, view):
    for each in scheduler._followed:
        if each.entry.record:
            each.entry = replace(each.entry, record=replace(each.entry.record, terms=each.own))
    return due_request(scheduler, view)


@plant(Scheduler, "_due_request", breaks=["slot run twice"], needs=["keep schedule"])
def a_slot_runs_under_each_spelling_of_its_id(due_request, scheduler, view):
    request = due_request(scheduler, view)
    with mock.patch.object(cron, "slot_id", lambda *args, real=cron.slot_id: real(*args).replace("Z", "+00:00")):
        return ledger.joined(request, due_request(scheduler, view))


@plant(
    Scheduler,
    "_due_request",
    breaks=["slot run twice"],
    needs=["keep schedule", "hang on the minute"],
    fault_phase_s=250,
)
def two_runners_that_race_for_a_slot_both_submit_it(due_request, scheduler, view):
    return replace(due_request(scheduler, view), expect=[])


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
    fault_gap_s=1,
)
async def a_failed_restore_is_read_as_an_empty_store(read, checkout, reader, max_staleness_s, **named):
    try:
        return await read(checkout, reader, max_staleness_s, **named)
    except NotRestored:
        return reader(empty_view(checkout))


@plant(Checkout, "sync", breaks=["stale read"], needs=["put", "get", "cut off"], timeouts_s=[2], fault_gap_s=1)
async def a_failed_catch_up_answers_from_the_local_copy(sync, checkout, **named):
    try:
        return await sync(checkout, **named)
    except Unavailable:
        return checkout.position


def empty_view(checkout):
    return LocalView(CopyStatus(genesis(checkout.store_id, bytes(8), 0), "", None), Tables([]))


# A machine's cache


@plant(
    Bulletin,
    "news",
    breaks=["stale read"],
    needs=["put", "get", "slow polls"],
    processes=[1] * 4,
    neighbours=2,
    stalenesses_s=[0.5],
    fault_gap_s=1,
)
def news_is_dated_when_it_is_read(news, bulletin):
    found, env = news(bulletin), bulletin._env
    return found and replace(found, sent_at=env.now(), sent_wall=env.wall_time())


@plant(Log, "sync", breaks=["stale read"], needs=["put", "get"])
async def news_from_before_a_read_makes_it_current(sync, log, *rest):
    await (replica := log.replica).take_news()
    if replica.is_damaged or not (replica.bulletin and replica.known.header and replica.bulletin.news()):
        await sync(log, *rest)


@plant(BucketClient, "get", breaks=["stale read"], needs=["put", "sync", "put many"])
async def an_offset_past_the_end_is_taken_for_no_news(get, client, key, **options):
    reply = await get(client, key, **options)
    return NotModified() if isinstance(reply, Unknown) and reply.status == 416 and options["unless_etag"] else reply


@plant(Tail, "after", breaks=["stale read"], needs=["put", "sync", "put many"])
def a_trailer_is_believed_without_the_rounds_before_it(after, tail, held):
    return after(tail, held) or (HeadHeader(held, *astuple(tail.said)), [])


SLOW_POLLS = {"needs": ["put", "get", "slow polls"], "inline_min_bytes": 0, "processes": [1] * 8, "neighbours": 0}
SLOW_POLLS |= {"operations": 300, "fault_gap_s": 1, "fault_phase_s": 35}


@plant(Checkout, "fresh_view", breaks=["stale read"], **SLOW_POLLS)
def the_poll_under_way_serves_a_read_however_old_it_is(fresh_view, checkout, max_staleness_s, *rest, **named):
    has_waited = max_staleness_s and max_staleness_s != round(max_staleness_s, 1)
    return fresh_view(checkout, None if has_waited else max_staleness_s, *rest, **named)


@plant(HeadRequests, "get", breaks=["stale read"], **SLOW_POLLS)
async def a_glance_is_taken_for_no_news(get, requests, etag, start=0, length=None):
    sent, reply = await get(requests, etag, start, length)
    return sent, NotModified() if length and etag else reply


@plant(
    SharedObjects,
    "read_range",
    breaks=["groundless error"],
    needs=["put", "cut off"],
    seal_bytes=2000,
    inline_min_bytes=0,
    inline_recent_s=0.0,
)
async def a_range_of_a_segment_is_believed_wherever_it_ends(read_range, objects, key, span, decode):
    frames = await read_range(objects, key, span, decode)
    return frames[:-1] or frames


@plant(Frame, "_ids", breaks=["applied twice", "refused write applied"], needs=["burst", "add"])
def split_ids_all_get_the_same_first_half(ids, frame, numbers):
    return [ids(frame, [0])[0][:8] + id[8:] for id in ids(frame, numbers)]


@plant(
    SharedTables,
    "_take",
    breaks=["wrong read", "groundless error"],
    needs=["put", "scan", "empty disk"],
    processes=[1] * 4,
    neighbours=4,
    operations=300,
    fault_gap_s=1,
    tail_changes=20,
    snapshot_least_bytes=4000,
)
def a_neighbours_runs_are_taken_in_the_wrong_order(take, shared, pool, state, offer, *rest):
    return take(shared, pool, state, replace(offer, runs=offer.runs[::-1]), *rest)


# Writes


@plant(PendingWrites, "read_decisions", breaks=["applied twice"], needs=["add", "doubtful writes"])
async def a_retry_does_not_look_for_its_first_try(read_decisions, pending, through):
    for write in pending.waiting():
        if write.may_land and write.seen.round < through.round:
            write.seen = through
            write.note_confirmed(through.round)


@plant(RecentRounds, "proves_undecided", breaks=["applied twice"], needs=["burst", "echoed posts"])
def the_combiner_has_no_duplicate_check(proves_undecided, recent, proposal):
    return True


@plant(Write, "give_up", breaks=["refused write applied"], needs=["put", "doubtful write then cut off"])
def a_timeout_is_reported_as_not_written(give_up, write, cause):
    write.stage = Stage.UNSENT
    give_up(write, cause)


@plant(naming, "name_in", breaks=["refused write applied"], needs=["impatient reset"])
def an_interruption_names_no_write(name_in, error, writes):
    pass


@plant(UnsettledWrites, "has_any", breaks=["caller's order"], needs=["burst", "change of mind", "echoed posts"])
def a_write_does_not_wait_for_an_abandoned_one(has_any, unsettled, since=None):
    return False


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
async def outcome_takes_undecided_for_refused(outcome, checkout, id, timeouts=1):
    window, at = window_of(id), (await checkout.head()).position
    with suppress(HistoryGone):
        return (await checkout._log.find_decisions([id], window.start - 1, min(at.round, window[-1]))).get(id)


# The bell, turns, and judging ahead

# So that a combiner seldom holds the round that decided an echo
SHORT_MEMORIES = {
    "inline_max_bytes": 0,
    "inline_recent_s": 0,
    "seal_bytes": 1,
    "kept_rounds": 1,
    "standing_s": 0.5,
    "inline_min_bytes": 0,
}


@plant(
    Listener,
    "_decode",
    breaks=["applied twice"],
    needs=["burst", "echoed rings"],
    processes=[1] * 4,
    fault_gap_s=1,
    ringing_crowd=40,
    window_rounds=512,
    **SHORT_MEMORIES,
)
def a_ring_is_taken_for_news(decode, listener, reply):
    """The post that it names is vouched for up to the newest round, as if its writer had only just sent it."""
    bucket = listener._client.bucket._bucket
    rung = vars(bucket).setdefault("rung_posts", {})  # as if they had not been deleted
    for ring in (rings := decode(listener, reply)):
        if body := rung.get(ring.key) or bucket.read(ring.key):
            rung[ring.key], at = body, HeadBytes(bucket.read(names.HEAD)).header.position
            ring.entries = [entry for post in decode(listener, Fetched(body, "", 0)) for entry in post.entries]
            for entry in ring.entries:
                entry.seen_round, entry.seen_chain = at.round, at.chain
    return rings


@plant(OutgoingPost, "_put", breaks=["refused write applied", "applied twice"], needs=["burst", "unsent posts"])
async def a_post_that_was_never_sent_is_forgotten_though_it_rang(put, outgoing, key, *args):
    reply = await put(outgoing, key, *args)
    return Unknown(Hint.UNSENT, "") if key == names.BELL else reply


@plant(WriteState, "note_sent", breaks=["refused write applied", "applied twice"], needs=["burst", "unsent posts"])
def an_unsent_request_takes_back_the_others_too(note_sent, write, through):
    note_sent(write, through)
    return lambda: (write._exposures.clear(), write.note_confirmed(through.round))


@plant(Rounds, "make", breaks=["saved write lost", "one order"], needs=["burst", "put many", "stall a turn"])
async def a_turn_is_trusted_to_keep_others_out(make, rounds, head, etag, *args):
    return await make(rounds, head, WHATEVER if head.combining.guest else etag, *args)


@plant(Forejudgement, "note_changes", breaks=["wrong sum", "bound ignored"], needs=["burst", "transfer"])
def a_judgement_ahead_is_never_brought_up_to_date(note_changes, judgement, keys):
    pass


@plant(Forejudgement, "remainder", breaks=["wrong sum", "bound ignored"], needs=["burst", "transfer"], large_keys=2)
def a_judgement_ahead_overlooks_its_own_round(remainder, judgement, request, written, get):
    return remainder(judgement, request, (), get)


@plant(Judge, "_admission", breaks=["rule broken"], needs=["burst", "put many"], has_rules=True, large_keys=2)
def rules_that_land_after_a_judgement_ahead_are_overlooked(admission, judge, proposal, request):
    return Unruly(found) if (found := admission(judge, proposal, request)) else None


class Unruly:
    """Its fingerprint is any other's."""

    def __init__(self, admission):
        self.first_breach, self.fingerprint = admission.first_breach, mock.ANY


@plant(Judge, "_list_settled", breaks=["wrong sum", "bound ignored"], needs=["burst", "transfer"], large_keys=2)
def a_round_overlooks_what_was_judged_ahead(list_settled, judge):
    pass


@plant(Forejudgement, "remainder", breaks=["wrong count"], needs=["burst", "put many", "delete prefix"])
def a_prefix_is_counted_as_it_was_when_prepared(remainder, judgement, *args):
    found = remainder(judgement, *args)
    return found._replace(settled=found.settled._replace(deleted=judgement._findings.doomed))


@plant(Judge, "_keys_under", breaks=["wrong changes", "wrong count"], needs=["burst", "delete prefix"])
def a_prefix_spares_what_its_own_round_wrote(keys_under, judge, prefixes):
    with mock.patch.object(Judge, "_written_keys", lambda *_: ()):
        return list(keys_under(judge, prefixes))


@plant(Judge, "_value", breaks=["bound ignored", "wrong sum", "wrong changes"], needs=["burst", "transfer", "patch"])
def sums_and_patches_start_from_the_round_before(value, judge, key):
    return entry[0] if (entry := judge._state.get(key)) else None


@plant(Judge, "_commit", breaks=["bound ignored"], needs=["transfer"])
def an_upper_bound_is_ignored(commit, judge, draft, proposal, request, attached):
    commit(judge, draft, proposal, replace(request, at_most=[]), attached)


# Crowds


@plant(Seal, "open", breaks=["invented write", "applied twice"], needs=["burst", "garbled names"])
def a_sealed_name_is_believed_without_its_tag(open, seal, name):
    with suppress(ValueError):
        stem, text = name[: names.POST_STEM], name[names.POST_STEM + 1 :].replace("/", "")
        sealed = base64.urlsafe_b64decode(text + "==")[:-16]
        return seal._cipher.encrypt(_nonce(stem), sealed, None)[:-16]  # the cipher is its own inverse


@plant(OwedRound, "highest", breaks=["went backwards"], needs=["burst", "get", "full link"])
def reads_do_not_wait_for_an_answered_write(highest, owed):
    return Owed()


@plant(Answer, "decision", breaks=["saved write lost"], needs=["burst", "full link"])
def an_answer_gives_each_write_its_first_commit(decision, answer, ruling):
    return decision(answer, replace(ruling, commit=answer.rulings[0].commit))


@plant(ReadAhead, "advance", breaks=["precondition ignored", "wrong sum"], needs=["burst"])
def kept_records_miss_the_combiners_own_rounds(advance, ahead, chain, written):
    advance(ahead, chain, {})


@plant(
    RoundBuilder,
    "_records",
    breaks=["precondition ignored", "wrong sum"],
    needs=["burst", "doubtful writes"],
    ringing_crowd=2,
)
def kept_records_take_in_a_swap_that_failed(records, builder, view, head):
    if builder._ahead and builder._built:
        builder._ahead.advance(view.position.chain, builder._built[2])
    return records(builder, view, head)


# Upkeep


@plant(
    names,
    "named_from",
    breaks=["live object deleted"],
    needs=["collect", "put many", "pause"],
    processes=[1] * 4,
    operations=300,
    fault_gap_s=1,
    fault_phase_s=35,
    latency_s=0.02,
    attachment_bytes=100,
    collect_grace_s=0,
    collect_least_bytes=0,
)
def collection_has_no_floor(named_from, key, floor):
    return True


@plant(Replacement, "carry", breaks=["wrong read"], needs=["import", "put many", "scan"])
def an_import_drops_the_writes_made_during_it(carry, replacement, changes):
    if replacement.went_back_to is not None or replacement.digest(0) == replacement.digest(1):
        carry(replacement, changes)


# History


@plant(LaterWrites, "spares", breaks=["wrong changes"], needs=["revert", "put", "put many", "delete prefix"])
def a_revert_goes_by_values(spares, *args):
    return True


@plant(
    Revert,
    "_plan_at",
    breaks=["wrong changes"],
    needs=["put many", "revert"],
    activities={"put many": 1, "revert": 2},
    processes=[1] * 4,
    operations=300,
    fault_phase_s=10,
)
def a_revert_expects_only_its_first_key(plan_at, *args):
    plan = plan_at(*args)
    del plan.request.expect[1:]
    return plan


# Layers

LAYERING = {"layered_least_bytes": 0, "layers_share": 20.0, "snapshot_least_bytes": 2 << 20}
SNAPSHOTS = ["put", "put many", "delete prefix", "snapshot"]


def layers_are_not_read_back():
    return mock.patch.object(layers, "require_merge_of", lambda *_: None)


@plant(layers, "write_layer", breaks=["wrong snapshot"], needs=SNAPSHOTS, given=layers_are_not_read_back, **LAYERING)
def a_layer_drops_a_write(write_layer, table_set, stream, digest):
    batches = list(stream)
    lost = next((key for it in batches for key, value in zip(it.keys[1:], it.values[1:], strict=True) if value), None)
    return write_layer(table_set, (select(it, [key != lost for key in it.keys]) for it in batches), digest)


@plant(layers, "write_layer", breaks=["wrong snapshot"], needs=SNAPSHOTS, given=layers_are_not_read_back, **LAYERING)
def a_layer_drops_its_deletions(write_layer, table_set, stream, digest):
    return write_layer(table_set, without_deletions(stream), digest)


@plant(collection, "live_tables", breaks=["live object deleted"], needs=SNAPSHOTS, collect_every_s=2.0, **LAYERING)
async def collection_overlooks_layers(live_tables, client, snapshots):
    layered = {ref.key for each in snapshots for ref in (await read_manifest(client, each)).layer_tables}
    return [ref for ref in await live_tables(client, snapshots) if ref.key not in layered]


@plant(live_files, "live_files", breaks=["live object deleted"], needs=["snapshot", "collect"], has_files=True)
async def collection_overlooks_the_files_in_snapshots(find, client, head, tables, *args, **options):
    return await find(client, head, [], *args, **options)


@plant(collection, "lacks_base", breaks=["erased value kept"], needs=[*SNAPSHOTS, "collect"], **LAYERING)
async def an_erasure_makes_no_base(lacks_base, checkout, head):
    return False


@plant(Uploaded, "edit", breaks=["erased value kept"], needs=[*SNAPSHOTS, "collect"], **LAYERING)
def layers_pass_for_a_base_and_outlive_an_erasure(edit, uploaded, *args):
    made = edit(uploaded, *args)
    return replace(made, snapshot=replace(made.snapshot, layer_bytes=0))


# Backups and moves

MOVING = [RELOCATE, "put", "put many", "snapshot", "collect"]
MANY_MOVES = {"errands": 100, "fault_phase_s": 35, "latency_s": 0.02, "distances_s": [0] * 6}


@plant(Copier, "_copy_attachments", breaks=["live object deleted"], needs=MOVING)
async def a_backup_leaves_out_attachments(copy_attachments, copier, head, frames):
    pass


@plant(backup, "garbage_test", breaks=["live object deleted"], needs=MOVING)
async def a_backup_is_pruned_by_age_alone(garbage_test, client, head, spared_below):
    return lambda key: not names.named_from(key, head.index.floor)


@plant(move, "replace_head", breaks=["move lost a round"], needs=[*MOVING, "burst"], latency_s=0.05, operations=300)
async def a_move_closes_whatever_head_is_there(replace_head, client, replaces, *rest):
    return await replace_head(client, (await examine(client)).replaces, *rest)


@contextmanager
def a_move_takes_any_end_mark_for_its_own():
    """A rival's mark or a round under that name would stop it too. It still stores its mark, and checks the anchor."""
    mover, mark_end = ContextVar("mover"), move._Mover._mark_end

    async def marking(self, last):
        mover.set(self)
        await mark_end(self, last)

    async def read_as_own(client, last):
        return closed_head(last.store_id, mover.get()._forward_from(last), Handover())

    with mock.patch.object(move._Mover, "_mark_end", marking), mock.patch.object(move, "read_end_mark", read_as_own):
        yield


@plant(
    move,
    "replace_head",
    breaks=["two live stores"],
    needs=[*MOVING, "burst"],
    given=a_move_takes_any_end_mark_for_its_own,
    latency_s=0.05,
    operations=300,
)
async def a_move_opens_without_proof_that_it_closed(replace_head, *args):
    return await replace_head(*args) or True


@plant(move, "replace", breaks=["live object deleted"], needs=MOVING)
def a_move_leaves_the_floor_where_it_was(replace, struct, floor=None, **changes):
    return replace(struct, **changes)


def renewals_stay_at_the_old_place():
    """As those of a holder that has not heard of the move, which few seeds bring about."""
    return mock.patch.object(SideLoop, "bucket", property(lambda side: side._buckets[0]))


@plant(
    move._Mover,
    "_hand_over",
    breaks=["two holders"],
    needs=[RELOCATE, "hold lock", "hold lock long"],
    given=renewals_stay_at_the_old_place,
    **MANY_MOVES,
)
def a_move_forgets_the_heartbeats(hand_over, mover, last, heartbeats):
    return hand_over(mover, last, [])


SHARING = [RELOCATE, "work on pipelines", "submit failing job"]


@plant(move._Mover, "_copy_last_outputs", breaks=["output lost"], needs=SHARING)
async def a_move_leaves_the_last_output_behind(copy_last_outputs, mover, view):
    pass


@plant(recovery.RecoveredOutputs, "take", breaks=["output lost"], needs=SHARING, processes=[1, 1], **MANY_MOVES)
async def a_recovery_leaves_the_output_behind(take_outputs, recovery):
    pass


def listing_again_only_when_ahead_of_spares():
    """A recovery's last listing would find the objects that it had passed over, and refuse."""
    real = LateWrites.require_no_new_rival

    async def list_again(late, client, *taken):
        if late.may_have_rivals(client):
            await real(late, client, *taken)

    return mock.patch.object(LateWrites, "require_no_new_rival", list_again)


@plant(
    survey.RecoverySurvey,
    "_take",
    breaks=["saved write lost"],
    needs=MOVING,
    given=listing_again_only_when_ahead_of_spares,
    **MANY_MOVES,
)
async def a_recovery_takes_only_what_the_new_place_holds(take, recovery, places):
    await take(recovery, places[-1:])
    for place in places:  # as if it had read their anchors
        recovery.salvage.stated_rounds.setdefault(place.address, 1 << 62)


@plant(survey, "remembered_home", breaks=["two live stores"], needs=MOVING)
def a_copy_that_lost_its_head_passes_for_the_store(remembered_home, checkout):
    return replace(remembered_home(checkout), url=checkout.url, is_backup=False)


@plant(names, "round_of", breaks=["foreign object deleted"], needs=MOVING)
def a_key_need_only_begin_as_ours_do(round_of, key):
    return round_of(key.partition(".")[0])


@plant(whereabouts, "is_at", breaks=["two live stores"], needs=MOVING)
def a_copy_takes_writes(is_at, bucket, home, folder):
    return True


@plant(
    Head,
    "then",
    breaks=["did not finish", "saved write lost", "unexpected exception"],
    needs=["burst", "crash"],
    standing_s=0.5,
    seal_bytes=2000,
)
def a_combiner_that_resigns_drops_unsealed_rounds_too(then, head, frame, index, combining, *rest):
    following = then(head, frame, index, combining, *rest)
    has_ended = head.combining.combiner and not combining.combiner
    return replace(following, frames=[frame]) if has_ended else following


# Sections

SECTIONED = {"has_channels": True, "sections_from_bytes_per_s": 0.0, "fault_phase_s": 10, "operations": 60}


@plant(section_layout._Section, "after", breaks=["section broken"], needs=["put"], **SECTIONED)
def an_empty_entry_is_skipped(after, section, entry, *rounds):
    return after(section, entry if entry[16] or not section.entries else b"", *rounds)


@plant(section_layout, "bodies_of", breaks=["section wrong"], needs=["put", "put many"], **SECTIONED)
def a_section_drops_deletions(bodies_of, frame, channels, most_bytes, changes=None):
    own = frame.inline_changes()
    puts = [at for at, value in enumerate(own.values) if value is not None]
    kept = type(own)(*([column[at] for at in puts] for column in astuple(own)))
    return [*bodies_of(frame, channels, most_bytes, kept)[:-1], bodies_of(frame, channels, most_bytes)[-1]]


@plant(Scope, "_meets", breaks=["section wrong"], needs=["put many"], attachment_bytes=100, **SECTIONED)
def an_attachment_reaches_a_section_only_by_a_whole_prefix(meets, scope, prefix):
    return prefix.startswith(scope.prefixes)


@plant(section_layout, "bodies_of", breaks=["section wrong"], needs=["put", "put many"], **SECTIONED)
def the_recent_keys_miss_a_hash(bodies_of, frame, channels, most_bytes, changes=None):
    own = frame.inline_changes()
    fewer = type(own)(*(column[1:] for column in astuple(own)))
    return [*bodies_of(frame, channels, most_bytes)[:-1], bodies_of(frame, channels, most_bytes, fewer)[-1]]


# Narrow checkouts

NARROW = SECTIONED | {"section_least_bytes": 0, "section_keep_s": 1.5, "narrow_after_s": 0.0, "fault_phase_s": 20}
NARROW |= {"neighbours": 0, "sections_most_bytes": 8 << 20}
NARROW |= {"has_lasting_sections": True, "operations": 100, "breaks": ["wrong read"]}


@plant(narrow_reader, "read_section", needs=["put", "put many", LAPTOPS], **NARROW)
def zeros_are_read_as_empty_entries(read_section, data, id, held, *rest):
    """The bytes that a guess fell short of."""
    if not (isinstance(reading := read_section(data, id, held, *rest), Short) and reading.header):
        return reading
    at = reading.header.head.position
    marks = [held.chain[:8], *[at.chain[:8]] * (at.round - held.round)]
    return Verified(reading.header, [ThinRound(0, mark, before, None) for before, mark in pairwise(marks)], 0)


@plant(narrow_reader, "read_section", needs=["put", "put many", LAPTOPS], **NARROW)
def a_sections_oldest_entry_need_not_name_the_held_chain(read_section, data, id, held, *rest):
    if not isinstance(reading := read_section(data, id, held, *rest), Gap):
        return reading
    skipped = ThinRound(0, held.chain[:8], held.chain[:8], None)
    count = reading.header.head.position.round - held.round - len(reading.rounds)
    return Verified(reading.header, [skipped] * count + reading.rounds, 0)


@plant(Reach, "covers", needs=["put", "put many", LAPTOPS], **NARROW)
def thin_rounds_answer_outside_their_channel(covers, reach, start, end):
    return True


@plant(thin_view, "rounds_to_fetch", needs=["put", "add", LAPTOPS], **NARROW)
def a_read_elsewhere_misses_the_newest_hash(rounds_to_fetch, *args):
    return (suspects := rounds_to_fetch(*args)) and suspects[:-1]


@plant(
    ThinView,
    "has_round",
    needs=["put", LAPTOPS],
    standing_s=10.0,
    stalenesses_s=(5.0,),
    **NARROW | {"breaks": ["went backwards"]},
)
def thin_rounds_are_read_before_they_reach_a_saved_write(has_round, view, owed):
    return True


@plant(on_demand_stage, "thin_changes_to", needs=["put", "put many", "snapshot", LAPTOPS], **NARROW)
def a_move_by_thin_rounds_drops_their_deletions(thin_changes_to, *args):
    return (changes := thin_changes_to(*args)) and select(changes, [value is not None for value in changes.values])


# The loss of `head`

LOSING_HEAD = {"needs": ["put"], "loses_bucket": True, "is_like_minio": True, "holds_a_swap": True}


@plant(Salvage, "_stored_keys", breaks=["saved write lost"], **LOSING_HEAD)
async def a_recovery_salvages_nothing(stored_keys, salvage):
    salvage.has_met = lambda bucket, key: True
    return {}


@plant(Confirmer, "confirm_swap", breaks=["saved write lost"], **LOSING_HEAD)
async def a_rival_round_is_called_saved(confirm_swap, confirmer, head, *args, **options):
    with suppress(Unavailable):
        await confirm_swap(confirmer, head, *args, **options)
    confirmer._confirmed = head.position.chain
