"""Timing out a callable that blocks its runner, from another process."""

import asyncio
from contextlib import suppress
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.jobs.ledger import ledger, submit
from bucketlog.jobs.ledger.states import Move
from bucketlog.jobs.ledger.stragglers import StragglerMark
from bucketlog.jobs.runner.block_watch import Call
from bucketlog.leases.grants import closing, job_lease, read_grant
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request

_RETRY_S: Final = 0.25


async def time_out(checkout: Checkout, call: Call, ttl_s: float, has_ended: asyncio.Event) -> None:
    """Ends the attempt, which refuses its writes, and keeps a straggler's mark until the code `has_ended`."""
    id, clock = call.id, checkout.clock

    def ending(view: LocalView) -> Request | None:
        entry, grant = ledger.load(view, id), read_grant(view, job_lease(id))
        if not (entry and entry.claim and grant and entry.is_held) or has_ended.is_set():
            return None
        claim = entry.claim
        if claim.first_generation != call.generation:
            return None
        if entry.stored.state == "cancelled":
            attempt, move = claim.attempt("cancelled", clock.present()), Move.HAND_BACK
        else:
            error = f"It ran past its timeout of {call.timeout_s:g} s, and its runner is blocked."
            attempt, move = claim.attempt("timeout", clock.present(), error=error), Move.FAIL
        stored = entry.stored.with_attempt(attempt)
        if move is Move.FAIL and call.retry_delay_s is not None:
            move, stored = Move.HAND_BACK, submit.delayed_by_runner(checkout, stored, call.retry_delay_s)
        stored = stored.moved(move, clock.latest(), claim.keep_days, is_claimed=True)
        return closing(grant, ledger.transition(entry, stored, f"job {id}: {attempt.outcome}"))

    async def end_and_outlast() -> None:
        while not has_ended.is_set():
            with suppress(Error):
                await checkout.update(ending)
                break
            await asyncio.sleep(_RETRY_S)
        await has_ended.wait()

    while not has_ended.is_set():
        with suppress(Error):
            if await checkout.read(ending, 0) and await (mark := StragglerMark(checkout, id, ttl_s)).take():
                await mark.keep_until(end_and_outlast)
        with suppress(TimeoutError):
            await asyncio.wait_for(has_ended.wait(), ttl_s / 3)
