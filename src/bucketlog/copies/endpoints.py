"""Changes the list of endpoints at which a store takes writes. One commit edits `head`'s list and its copy."""

from collections.abc import Sequence
from contextlib import aclosing, nullcontext
from functools import partial
from typing import cast

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.settings import parse_endpoint
from bucketlog.checkout import Checkout, Fence, LargeWrite
from bucketlog.errors import Conflict, InvalidInput, NotLive, Unavailable
from bucketlog.leases.grants import JOB_LEASES, open_grants
from bucketlog.local.view import LocalView
from bucketlog.places.aliases import is_alias
from bucketlog.places.residence import require_format
from bucketlog.places.whereabouts import is_at
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.index import Index
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.places import AMAZON, Home, is_same_endpoint, show_endpoint
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import Changes
from bucketlog.recovery import noted_home


async def change_endpoints(
    checkout: Checkout, add: Sequence[str], remove: Sequence[str], force: bool, fences: Sequence[Fence]
) -> list[str]:
    """Gives the list afterwards. With `force`, the caller answers for what cannot be tested."""
    added, removed, head = _parsed(add), _parsed(remove), await checkout.head()
    require_format(checkout.bucket, head)
    home = cast(Home, head.index.home)  # only format 1 may lack it
    if added or removed:
        is_own_added = _is_among(checkout.bucket.endpoint, added)
        is_vouched_for = force and is_own_added and await checkout.residence.takes_writes(home) is None
        with checkout.residence.vouched_for() if is_vouched_for else nullcontext():
            await checkout.residence.examine(head.index)
            await checkout.settle_abandoned_writes()
            home = cast(Home, (head := await checkout.head()).index.home)
            if (wanted := await _changed(checkout, home, added, removed, force)) != home:
                message = f"Set the endpoints to {wanted.shown_endpoints}{', by force' * force}"
                copy = await checkout.read(partial(noted_home.noting, before=home, home=wanted), None)
                request = Request(copy, message=message)
                await checkout.commit(request, fences, large=_Relisting(head.position, home, wanted, force))
        checkout.residence.notice(home := wanted)
    return list(map(show_endpoint, home.endpoints))


def _parsed(names: Sequence[str]) -> list[str]:
    if isinstance(names, str) or not all(isinstance(name, str) for name in names):
        raise InvalidInput(f"Give a list of endpoints, such as ['https://host', '{AMAZON}'].")
    parsed = [None if name.lower() == AMAZON.lower() else parse_endpoint(name, "An endpoint") for name in names]
    return [each.origin + each.path if each else "" for each in parsed]


def _is_among(name: str, names: Sequence[str]) -> bool:
    return any(is_same_endpoint(name, other) for other in names)


async def _changed(checkout: Checkout, home: Home, added: list[str], removed: list[str], force: bool) -> Home:
    for name in removed:
        if not home.lists(name):
            raise InvalidInput(f"{show_endpoint(name)} is not among the store's endpoints: {home.shown_endpoints}.")
    kept = [name for name in home.endpoints if not _is_among(name, removed)]
    new = [name for name in added if not _is_among(name, kept)]
    if not (kept + new and is_at(checkout.bucket, wanted := home.listing(kept + new), checkout.folder)):
        raise InvalidInput("An endpoint cannot be removed through itself. Point the AWS settings at one that stays.")
    for name in new:
        if not is_same_endpoint(name, checkout.bucket.endpoint):
            await _require_alias(checkout.client, name, force)
    return wanted


async def _require_alias(client: BucketClient, name: str, force: bool) -> None:
    is_shown, reason = None, ""
    if name:  # only the AWS settings can lead to Amazon
        async with aclosing(client.at(client.bucket.url, name)) as candidate:
            candidate.patience_s /= 3
            try:
                is_shown = await is_alias(candidate, client)
            except Unavailable as error:
                reason = f" {error.problem}"
    if is_shown is False:
        raise NotLive(
            f"{name} is another server than the store's, so nothing was changed",
            advice="To take the store there, run `bucketlog move` with --endpoint.",
        )
    if not (is_shown or force):
        raise Unavailable(
            f"{show_endpoint(name)} could not be shown to be the store's server, so nothing was changed.{reason}",
            advice="If it is that server, and cannot be reached from here, add --force.",
        )


class _Relisting(LargeWrite):
    """It changes the index and a record together, which no edit does."""

    def __init__(self, at: Position, before: Home, after: Home, force: bool) -> None:
        super().__init__(at)
        self._before, self._after = before, after
        self._may_strand_jobs = not (force or all(map(after.lists, before.endpoints)))

    async def carry(self, changes: Changes) -> None:
        pass

    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        if index.home != self._before:
            raise Conflict("The store has just moved or changed its endpoints, so nothing was changed. Try again.")
        if self._may_strand_jobs and open_grants(view, JOB_LEASES):
            raise Conflict(
                "Jobs are running, and any whose runner uses that endpoint would start again, so nothing was changed. "
                "Drain those runners. If none uses it, add --force."
            )
        draft, index = Judge(view, view.position).build([proposal], recent, index, {})
        return draft, replace(index, home=self._after) if draft.commit > view.position.commit else index
