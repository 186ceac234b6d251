"""Bugs to plant in the product, one at a time. Each wraps one function, and names the rules that it should break."""

import asyncio
import inspect
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from unittest import mock

from msgspec.structs import replace

from bucketlog.bucket.interface import Hint, NotModified, Unknown
from bucketlog.errors import HistoryGone, NotRestored, Unavailable
from bucketlog.leases.deadline import Deadline
from bucketlog.leases.heartbeats import Heartbeat, Revoked
from bucketlog.leases.observations import Observations
from bucketlog.local.copy import Status, View
from bucketlog.local.view import Tables
from bucketlog.log.checkout import Checkout
from bucketlog.log.pending import PendingWrites, Write
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import window_of
from bucketlog.protocol.write_state import Stage
from bucketlog.upkeep.resets.reset import Replacement
from bucketlog_lab.simulation import BucketClient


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


@plant(Deadline, "note_renewal", breaks=["two holders"], needs=["hold lock", "slow heartbeat then cut off"])
def the_deadline_counts_from_the_reply(note_renewal, deadline, sent_at):
    note_renewal(deadline, deadline._env.moment())


@plant(Observations, "time_left_s", breaks=["two holders"], needs=["hold lock"])
def expiry_counts_from_the_grant_not_the_last_renewal(time_left_s, observations, grant):
    return grant.granted_at + grant.ttl_s - observations._checkout.env.wall_time()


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
    return View(Status(genesis(checkout.store_id, bytes(8), 0), "", None), Tables([]))


# Writes


@plant(Frame, "decision_on", breaks=["applied twice"], needs=["add", "doubtful writes"])
def a_retry_does_not_look_for_its_first_try(decision_on, frame, id):
    return decision_on(frame, id) if is_own_swap(frame) else None


def is_own_swap(frame):
    return not any(caller.function == "read_decisions" for caller in inspect.stack(0)[:6])


@plant(RecentRounds, "proves_undecided", breaks=["applied twice"], needs=["burst", "echoed posts"])
def the_combiner_has_no_duplicate_check(proves_undecided, recent, proposal):
    return True


@plant(Write, "give_up", breaks=["refused write applied"], needs=["put", "doubtful write then cut off"])
def a_timeout_is_reported_as_not_written(give_up, write, cause):
    write.stage = Stage.UNSENT
    give_up(write, cause)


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
        return await checkout.replica.find_decision(id, window.start - 1, min(at.round, window[-1]))


# Upkeep


@plant(names, "named_from", breaks=["live object deleted"], needs=["collect", "put many", "pause"])
def collection_has_no_floor(named_from, key, floor):
    return True


@plant(Replacement, "carry", breaks=["wrong read"], needs=["import", "put many", "scan"])
def an_import_drops_the_writes_made_during_it(carry, replacement, changes):
    if replacement.went_back_to is not None or not any(part.ref.imported for part in replacement.parts):
        carry(replacement, changes)
