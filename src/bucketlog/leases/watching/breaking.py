"""Ending a lease whose holder is alive but hung.

A commit refuses the holder's writes, and a swap of the heartbeat excludes it from renewals. Neither frees the
lease: a watcher takes it over a TTL after it saw that swap, when the holder's deadline has passed.
"""

import asyncio
from collections.abc import Callable, Sequence

from bucketlog.bucket.client import Action, Deadline
from bucketlog.bucket.interface import CREATE, Hint, Unknown
from bucketlog.checkout import Checkout, Fence, naming_writes
from bucketlog.checkout.reading_back import reading_back
from bucketlog.errors import OutcomeUnknown, Unfinished
from bucketlog.leases import grants
from bucketlog.leases.deadline import Timing
from bucketlog.leases.grants import Grant
from bucketlog.leases.heartbeat import Damaged, Departed, Exclusion, Heartbeat, Renewed, Revoked
from bucketlog.leases.watching.observations import Observations
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request


async def break_lease(
    checkout: Checkout,
    name: str,
    generation: int | None,
    message: str,
    fences: Sequence[Fence],
    complete: Callable[[LocalView, Request], Request] | None = None,
) -> Grant | None:
    """The broken grant. None if the lease is free, or has another generation. A later holder is never touched.

    `complete` adds whatever else must change in the same commit.
    """
    await checkout.settle_abandoned_writes()
    found = await checkout.read(lambda view: grants.read_grant(view, name), 0)
    if found is None or generation not in (None, found.holders_generation, found.first_generation or None):
        return None

    def current(view: LocalView) -> Grant | None:
        grant = grants.read_grant(view, name)
        is_same_holder = grant and (grant.token == found.token or grant.first_generation == found.holders_generation)
        return grant if is_same_holder else None

    def plan(view: LocalView) -> Request | None:
        if (grant := current(view)) is None or grant.broken_by is not None:
            return None
        request = grants.breaking(grant, checkout.env.author(), message or f"Break {grants.describe(name)}")
        return complete(view, request) if complete else request

    with naming_writes():
        try:
            saved = await checkout.update(plan, fences, None)
        except OutcomeUnknown as error:  # whose id would say nothing of the heartbeat
            raise Unfinished(
                f"The break of {grants.describe(name)} may or may not be saved, and its holder may still be renewing "
                f"it{checkout.client.reason()}. Break it again to finish."
            ) from error
        done = f"It saved the break of {grants.describe(name)}"
        with reading_back(done, "Its holder may still be renewing it. Break it again to finish.", is_saved=bool(saved)):
            broken = await checkout.read(current, None)
        if broken:
            await _let_holder_renew(checkout, broken)
            await _refuse_renewals(checkout, broken)
    return broken


async def _let_holder_renew(checkout: Checkout, grant: Grant) -> None:
    """Each break's swap fails a renewal, so a run of them pauses once one is overdue, until the holder must be dead."""
    heartbeat, timing = Heartbeat(checkout, grant.heartbeat), Timing(grant.ttl_s, grant.ttl_s)
    left_s = checkout.env.patience(min(timing.renewal_s, checkout.timeout_s) / 2)
    while (timeout_s := left_s()) and isinstance(found := await heartbeat.read(timeout_s), Renewed):
        is_overdue = timing.renewal_s < checkout.clock.time() - found.first_break_at < timing.ttl_s
        if grant.token in found.exclusions or not (found.first_break_at and is_overdue):
            return
        await asyncio.sleep(timing.longest_retry_s)


async def _refuse_renewals(checkout: Checkout, grant: Grant) -> None:
    """A holder whose loop is blocked reads no commit, and its side loop would renew for ever."""
    heartbeat, client, observations = Heartbeat(checkout, grant.heartbeat), checkout.client, Observations(checkout)

    async def swap(timeout_s: float) -> Unknown | None:
        match found := await heartbeat.read(timeout_s):
            case Revoked():
                return None
            case Departed():
                return Unknown(Hint.FAILED, "the store is moving")
            case Damaged(etag):
                found = Renewed(etag, 0)
            case Unknown(Hint.MISSING):
                found = Renewed(CREATE, 0)
            case Unknown():
                return found
        if grant.token in found.exclusions:
            return None
        exclusions = {grant.token: Exclusion(checkout.clock.time(), checkout.env.random.getrandbits(63))}
        if isinstance(reply := await heartbeat.exclude(found, exclusions, timeout_s), Unknown):
            return reply
        observations.note(grant, Renewed(reply.etag, 0, exclusions=exclusions))
        observations.save(checkout.local.view())
        return None

    failure: Unknown | None = await client.ask(Action.WRITE, swap, Deadline(checkout.env, checkout.timeout_s))
    if failure is not None:
        raise Unfinished(
            f"The holder of {grants.describe(grant.name)} can save nothing more, but may still be renewing it "
            f"({failure.detail}). Break it again to finish."
        )
