"""Commits what this machine has counted, so that the count outlives its boot and its disk."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Final

from bucketlog.bucket.client import Retry
from bucketlog.bucket.timekeeping import SURE_SHARE
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Conflict, Error
from bucketlog.local.stamps import thinned
from bucketlog.maintenance.ages.awaited import is_any_awaited, keeps_in
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.maintenance.waiting import rest_after, staggered_s
from bucketlog.protocol.ages import AGES_KEY, ages_in, stating
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import is_amazon
from bucketlog.protocol.proposals import Request
from bucketlog.tasks import SHORTAGES

_LEAST_GAIN_S: Final = 600.0  # that is worth a commit,
_LEAST_IDLE_GAIN_S: Final = 3600.0  # or in a store that has had no other since the last
_UNNOTED_SHARE: Final = 1 / 4  # of a machine's count, which a reboot may lose. So one that stays up commits ever less
_SHARE_OF_KEEP: Final = 1 / 25
_LOOK_S: Final = 60.0


def keeps_to_note_for(checkout: Checkout, head: Head) -> list[tuple[str | None, float]]:
    """Those that the record has yet to reach, if it is time to raise it. No request."""
    if not (ages := Ages(checkout, head)).need_counting:
        return []
    with suppress(Error):  # the next read or write meets it too
        noted, version = ages_in(view := checkout.local.view())
        is_idle = bool(noted) and version == view.position.commit
        reached_s = noted[-1][1] if is_idle else _LEAST_GAIN_S
        keeps = [keep for keep in keeps_in(view, head) if keep[1] > reached_s]
        least_s = checkout.stamps.counted_s() * _UNNOTED_SHARE
        if not is_idle:  # the next sweep may fall to a new checkout, which has only the record
            least_s = min([least_s, *(keep_s * _SHARE_OF_KEEP for _, keep_s in keeps)])
        least_s = max(least_s, _LEAST_IDLE_GAIN_S if is_idle else _LEAST_GAIN_S)
        may_be_due = keeps and checkout.stamps.since_seen_s(version) >= least_s
        if may_be_due and ages.counted_through(least_s * SURE_SHARE) >= max(version, 1):
            return keeps
    return []


async def note_ages_if_due(checkout: Checkout, head: Head, fences: Sequence[Fence] = ()) -> bool:
    if not await is_any_awaited(checkout, keeps_to_note_for(checkout, head)):
        return False
    if not keeps_to_note_for(checkout, head := await checkout.head()):
        return False
    await checkout.require_home()
    if not checkout.health.swapped_round:
        await checkout.require_write_access()
    (noted, version), newest = await checkout.read_as_is(lambda view: (ages_in(view), view.position.commit))
    if noted and version == newest:  # the record's own commits need no age, or it would never be finished
        newest = noted[-1][0]
    ages = Ages(checkout, head)
    stamps = thinned((stamp._replace(commit=min(stamp.commit, newest)) for stamp in ages.stamps), ages.uptime)
    least = [(stamp.commit, int(max(0, ages.uptime - stamp.uptime) * SURE_SHARE)) for stamp in stamps]
    if not any(stamp.commit >= version for stamp in ages.stamps):  # so they lack what the record has
        return False
    request = Request(stating(least), [(AGES_KEY, version)], message="note counted ages", lineage=head.position.lineage)
    with suppress(Conflict):
        await checkout.commit(request, fences)
        return True
    return False


async def keep_noting_ages(checkout: Checkout, known_head: Callable[[], Head | None]) -> None:
    env, retry, head, kept_version = checkout.env, Retry(checkout.env), None, 0
    await asyncio.sleep(_LEAST_GAIN_S - _LOOK_S)
    while True:
        await asyncio.sleep(_LOOK_S)
        if is_amazon(checkout.bucket.endpoint) or checkout.health.sections:
            continue
        try:
            head = max(filter(None, (head, known_head())), key=lambda it: it.position.round, default=None)
            if head is None or head.position.lineage != checkout.position.lineage:
                head = await checkout.head(only_index=True)
            if kept_version != (version := (await checkout.read_as_is(ages_in))[1]):
                # Or a machine that had counted less could note the next version, and restart the count of its ages.
                Ages(checkout, head).load_stamps(keeps=True)
                kept_version = version
            if await is_any_awaited(checkout, keeps_to_note_for(checkout, head)):
                await asyncio.sleep(staggered_s(env, env.tuning.upkeep_stagger_s))
                await note_ages_if_due(checkout, head)
            retry.reset()
        except (Error, *SHORTAGES) as error:
            await rest_after(error, checkout, retry)
