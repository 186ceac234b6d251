"""A record by which the seated sweepers of a large fleet show that they are alive.

The other runners get it with their polls, which are budgeted. They read the seats only once fresh news shows that it
stands still, and then one of them reads for its whole machine. It is only advice, like the seats.
"""

import asyncio
import math
from contextlib import suppress
from typing import Final

import msgspec

from bucketlog.checkout import Checkout, internal_writes
from bucketlog.errors import Error
from bucketlog.leases.watching.election import SweeperElection
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Writes

_KEY: Final = SYSTEM + b"sweeper-beacon"
_TOPIC: Final = "sweepers"
_DUE_S: Final = 1.0, 1.6, 2.0  # the age at which each seat renews it
_SILENT_S: Final = 2.6  # by then one of those should have landed
_NEWS_AGAIN_S: Final = 0.2
_TIMEOUT_S: Final = 10.0
_LARGE_FLEET: Final = 400  # checkouts. Reads by fewer cost no more than the commits would


async def keep_showing(checkout: Checkout, election: SweeperElection) -> None:
    """Runs while the sweeper watches."""
    pause_s = _DUE_S[0]
    while True:
        await asyncio.sleep(pause_s)
        began_at, pause_s = checkout.env.now(), _DUE_S[0]
        if (seat := election.seat_before_many) is None or not _is_large(checkout):
            continue
        with suppress(Error), internal_writes():
            due_s = _DUE_S[min(seat, len(_DUE_S) - 1)]
            if seat and age_s(checkout) >= due_s:
                await checkout.sync()
            if seat and (left_s := due_s - age_s(checkout)) > 0:
                pause_s = left_s + 0.01
                continue
            writes = Writes([_KEY], [msgspec.json.encode(round(checkout.clock.fine_time(), 3))])
            await checkout.commit(Request(writes, message="a runner watches the leases"), timeout_s=_TIMEOUT_S)
        pause_s = max(0.0, began_at + _DUE_S[0] - checkout.env.now())


async def check_if_silent(checkout: Checkout, election: SweeperElection) -> float:
    """A bystander's `check`. Returns the seconds until the next."""
    if not _is_large(checkout):
        return await election.check()
    bulletin, now = checkout.bulletin, checkout.clock.fine_time
    noted_s = _age_s(checkout, bulletin.read(_TOPIC, float) if bulletin else None)
    if wait_s := election.skip_check(noted_s):
        return wait_s
    await checkout.poller.hear_news()
    if wait_s := election.skip_check(sign_s := age_s(checkout)):
        alive_at = now() - sign_s
    elif sign_s - (checkout.env.now() - checkout.health.confirmed_at) < _SILENT_S:  # only the news is late
        if not checkout.health.is_refused:
            checkout.poller.want_fresh(sign_s - _SILENT_S)
        return _NEWS_AGAIN_S
    elif wait_s := checkout.health.is_refused and election.give_way(min(noted_s, sign_s)):
        return wait_s
    else:
        wait_s, alive_at = await election.check(), election.others_alive_at
    if bulletin and _age_s(checkout, alive_at) < noted_s:
        bulletin.write(_TOPIC, alive_at)
    return wait_s


def age_s(checkout: Checkout) -> float:
    """As the local copy shows it. Infinite if there is none, or if it is dated ahead."""
    with suppress(Error, msgspec.DecodeError):
        if entry := checkout.local.view().get(_KEY):
            return _age_s(checkout, msgspec.json.decode(entry[0], type=float))
    return math.inf


def _age_s(checkout: Checkout, date: float | None) -> float:
    return passed_s if date and (passed_s := checkout.clock.fine_time() - date) >= 0 else math.inf


def _is_large(checkout: Checkout) -> bool:
    with suppress(Error):
        return Polling.of(checkout.local.view()).checkouts >= _LARGE_FLEET
    return False
