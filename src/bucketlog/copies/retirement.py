"""Closes a home that a failover left open. The next step can always be read from the bucket.

1. Prove that the place is one which the store's records name, and that no failover since has made what is there.
2. Swap its `head` for a forwarding address, which also holds that `head`. Store the end mark, and mark the heartbeats.
3. Export the commits that the store lacks, and fetch the bytes of files that only this place holds.
4. Commit that the place is closed, and take the last `head` out of the forwarding address.
"""

from collections.abc import Sequence
from contextlib import aclosing
from functools import partial
from pathlib import Path
from typing import IO

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, Retry, logger
from bucketlog.bucket.interface import Listed
from bucketlog.checkout import Checkout, Fence
from bucketlog.copies.closing import (
    HEARTBEATS_AT_ONCE,
    RACES_BEFORE_A_TURN,
    RACING_TIMEOUTS,
    require_leave_to_close,
    take_a_turn,
    was_collected_beyond,
)
from bucketlog.copies.left_files import fetch_left_files
from bucketlog.copies.stranded import Stranded
from bucketlog.errors import Conflict, Error, InvalidInput, NotLive, Unavailable, Unfinished
from bucketlog.leases.heartbeat import departure
from bucketlog.local.disk import sync
from bucketlog.local.view import LocalView
from bucketlog.maintenance.mirror import empty_mirrors_left
from bucketlog.places.departures import Departure, last_round_at, recorded_places, recording
from bucketlog.places.failovers import FormerHome, dropping, former_homes, retiring
from bucketlog.places.residence import require_format
from bucketlog.places.whereabouts import original_of
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMAT_VERSION
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.mirroring import Mirroring
from bucketlog.protocol.places import Handover, closed_head, handover_in, show_endpoint
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Writes, version_of
from bucketlog.recovery.head_status import HeadStatus, examine, forward_between, leads_to, replace_head
from bucketlog.recovery.scratch_checkout import records_at
from bucketlog.snapshots.reports import Retirement
from bucketlog.stored_log.end_marks import mark_end, rounds_in
from bucketlog.stored_log.put_back import predates_a_collection
from bucketlog.tasks import run_each
from bucketlog.transfer.exporting import is_descriptor, replacing

_LONGEST_PAUSE_S = 15.0
_MOST_FORWARDS = 20
_IF_GONE = "If no writer can ever use it, --force forgets it."
_IF_REAL = "If that is the real store, work there. If not, keep writers away from it, and add --force."


async def retire(
    checkout: Checkout,
    named: BucketClient,
    output: Path | None,
    *,
    dry_run: bool,
    force: bool,
    waits: bool,
    message: str,
    fences: Sequence[Fence],
) -> Retirement:
    """Raises `Unfinished` if the place may be closed, and its commits not yet exported."""
    retry = Retry(checkout.env)
    while True:
        try:
            async with aclosing(named.at(named.bucket.url)) as old:
                return await _Retirer(checkout, old, message, fences).run(output, dry_run, force)
        except (Unavailable, Unfinished) as error:
            if not (waits and isinstance(error if isinstance(error, Unavailable) else error.__cause__, Unavailable)):
                raise
            if not retry.failures:
                logger.warning("%s. It will keep trying.", error.problem)
        await retry.pause(1, _LONGEST_PAUSE_S)


class _Unproven(NotLive):
    """Nothing shows that the place holds the store which the failover left."""


class _Retirer:
    def __init__(self, checkout: Checkout, old: BucketClient, message: str, fences: Sequence[Fence]) -> None:
        self._checkout, self._env, self._old, self._fences = checkout, checkout.env, old, fences
        self._url = old.bucket.url  # the client follows the old store, if that has moved since
        self._reason = f": {message}" * bool(message)
        self._may_be_closed = False

    async def run(self, output: Path | None, dry_run: bool, force: bool) -> Retirement:
        checkout, old = self._checkout, self._old
        await checkout.residence.examine((ours := await checkout.head()).index)
        require_format(checkout.bucket, ours)
        await checkout.settle_abandoned_writes()
        if (former := await checkout.read(self._former_home, None)) is None:
            return await self._confirm_retired(dry_run)
        try:
            found = await self._prove(former, ours)
        except (Unavailable, _Unproven):
            if not force:
                raise
            commit = None if dry_run else await self._record(former, f"forget {self._url}, unchecked", Writes())
            return Retirement(self._url, "forgotten", commit=commit, dry_run=dry_run)
        if (last := _last_head(found)) is None or found.home == ours.index.home:
            commit = None if dry_run else await self._record_closing(former, found)
            return Retirement(old.bucket.url, "retired", commit=commit, dry_run=dry_run)
        usual = checkout.folder.parent / f"stranded-{former.name[-8:]}-{former.held.commit}.jsonl"
        path = output or usual
        if dry_run:
            stranded = await self._stranded(former, last, [], None)
            return replace(self._report(stranded, path, None), dry_run=True)
        try:
            with replacing(path, self._env) as stream:  # first, so that a bad path closes nothing
                found = await self._close(former, ours, found)
                if (last := _last_head(found)) is None:
                    raise Conflict(f"Someone else has just retired {old.bucket.url}, and has exported its commits.")
                later = await self._shut_out_writers(found, last)
                stranded = await self._stranded(former, last, later, stream)
            if path.is_file():  # and not a pipe
                await self._env.offload(partial(sync, path.resolve().parent))
            folder = Path(f"{path if path.is_file() and not is_descriptor(path) else usual}.files")
            has_files = await fetch_left_files(checkout, old, stranded.files, folder)
            commit = await self._record_closing(former, found)
        except Error as error:
            if not self._may_be_closed:
                raise
            raise Unfinished(
                f"{old.bucket.url} may be closed, but its retirement has not finished. {error.problem}",
                advice=f"Run `{retiring(former.home, checkout.bucket.endpoint)}` again.",
            ) from error
        await self._shed(found)
        return replace(self._report(stranded, path, commit), files_folder=str(folder) if has_files else None)

    def _former_home(self, view: LocalView) -> FormerHome | None:
        """None if it is closed already."""
        here = [each for each in former_homes(view) if each.home.url == self._url]
        if listing := [each for each in here if each.home.lists(self._old.bucket.endpoint)]:
            return listing[0]
        own = self._checkout.bucket.endpoint
        if here:
            raise InvalidInput(
                f"The store's former home was on {here[0].home.shown_endpoints}, and not on "
                f"{show_endpoint(self._old.bucket.endpoint)}, so nothing was changed",
                advice=f"Run `{retiring(here[0].home, own)}`.",
            )
        if self._url not in recorded_places(view):
            others = " and ".join(f"`{retiring(each.home, own)}`" for each in former_homes(view))
            raise InvalidInput(
                f"No failover of this store has left {self._url}, so nothing was changed",
                advice=f"It still needs {others}." if others else "A store that began as a rehearsal retires nothing.",
            )
        return None

    async def _confirm_retired(self, dry_run: bool) -> Retirement:
        found = await examine(self._old)
        is_copy = original_of(self._old.bucket, found.home, None)
        if found.head and found.store_id == self._checkout.store_id and not is_copy:
            raise Conflict(f"{self._url} takes writes, but no failover has left it open, so nothing was changed.")
        left_at = await self._checkout.read(partial(last_round_at, url=self._url), None)
        if not dry_run and found.forward and found.forward.round == left_at:  # it may have died after its commit
            await self._shed(found)
        return Retirement(self._url, "retired", dry_run=dry_run)

    async def _prove(self, former: FormerHome, ours: Head) -> HeadStatus:
        """The open place, or the one that this retirement has closed. A move there may have taken it on."""
        old = self._old
        for _ in range(_MOST_FORWARDS):
            found, url = await examine(old), old.bucket.url
            if found.store_id != self._checkout.store_id or not (found.head or found.forward):
                what = "another store" if found.store_id not in (None, self._checkout.store_id) else "no sound head"
                raise _Unproven(
                    f"{url} holds {what}, so nothing was changed",
                    advice=f"If it may hold writes, run `bucketlog recover` in a checkout of it first. {_IF_GONE}",
                )
            if (forward := found.forward) is None:
                await self._require_former(former, ours, found)
                return found
            if forward.round == former.round:
                return found
            is_move = forward.round < former.held.round + RECOVERY_GAP
            if not (is_move or leads_to(old.bucket, forward, self._checkout.bucket)):
                raise _Unproven(
                    f"Another recovery has closed {url}, and gone on at {forward.url}, so nothing was changed",
                    advice=_IF_REAL,
                )
            if forward.endpoint is None:
                await old.move_to(old.bucket.at(forward.url))
            elif forward.endpoint == self._checkout.bucket.endpoint:
                await old.move_to(self._checkout.bucket.at(forward.url))
            else:
                raise _Unproven(
                    f"The store at {url} has gone on to {forward.url} on {show_endpoint(forward.endpoint)}, so nothing "
                    "was changed",
                    advice=f"Move it back to {url}, or to this server, and try again. {_IF_GONE}",
                )
        raise _Unproven(f"The forwarding addresses from {self._url} lead to no store", advice=_IF_GONE)

    async def _require_former(self, former: FormerHome, ours: Head, found: HeadStatus) -> None:
        old, url = self._old, self._old.bucket.url
        if not found.head or found.home == ours.index.home:
            return
        if original_of(old.bucket, found.home, None):
            raise _Unproven(f"{url} holds only a copy, which takes no write, so nothing was changed", advice=_IF_GONE)
        if any(lineage.id == former.lineage for lineage in found.head.index.lineages):
            raise _Unproven(f"The store at {url} was made from this one, so nothing was changed", advice=_IF_GONE)
        own = {lineage.id for lineage in ours.index.lineages}
        if any(lineage.is_failover and lineage.id not in own for lineage in found.head.index.lineages):
            raise _Unproven(f"Another failover made the store at {url}, so nothing was changed", advice=_IF_REAL)
        if await predates_a_collection(old, found.head):
            raise _Unproven(
                f"The head of {url} was put back, and lacks saved writes, so nothing was changed",
                advice="Run `bucketlog recover` in a checkout of it, and then try again.",
            )

    async def _close(self, former: FormerHome, ours: Head, found: HeadStatus) -> HeadStatus:
        old, retry = self._old, Retry(self._env)
        left_s = self._env.patience(self._checkout.timeout_s * RACING_TIMEOUTS)
        while (head := found.head) and left_s():
            if retry.failures >= RACES_BEFORE_A_TURN and head.format == FORMAT_VERSION:
                await self._close_in_turn(former, head)
            else:
                await self._swap(former, found.replaces, found.body)
            if (now := await examine(old)).replaces == found.replaces:
                await retry.pause()
            else:
                retry.failures += 1
            is_same = now.head and (now.home, now.head.index.lineages) == (found.home, head.index.lineages)
            found = now if is_same else await self._prove(former, ours)
        if found.head:
            raise old.unavailable(f"close {old.bucket.url}")
        self._may_be_closed = True
        return found

    async def _close_in_turn(self, former: FormerHome, head: Head) -> None:
        async with records_at(self._checkout, self._old, head) as (there, _):
            if there is not self._checkout and await take_a_turn(there):
                own, etag = there.health.head, there.health.etag
                if own and (own.index.home, own.index.lineages) == (head.index.home, head.index.lineages):
                    await self._swap(former, etag, own.encode())

    async def _swap(self, former: FormerHome, etag: str, last: bytes) -> None:
        forward = forward_between(self._old.bucket, self._checkout.bucket, former.round)
        closed = closed_head(self._checkout.store_id, forward, Handover(last=last))
        await require_leave_to_close(self._checkout, self._fences)
        await replace_head(self._old, etag, closed, self._fences)
        self._may_be_closed = True  # even a swap that seems to fail may land

    async def _shut_out_writers(self, closed: HeadStatus, last: Head) -> list[Frame]:
        """Gives any saved rounds after `last`, as there are if `head` had been put back."""
        old, at, later = self._old, last.position, list[Frame]()
        while await mark_end(old, at, closed.body):
            rounds = await old.read(names.spare_after(at), partial(rounds_in, at.store_id))
            if not (rounds and rounds[0].follows(at)):
                break
            later, at = later + rounds, rounds[-1].position(at.store_id)
        if any(frame.is_reset for frame in later) or await was_collected_beyond(old, last):
            self._may_be_closed = False  # running it again cannot help
            raise Unfinished(
                f"{old.bucket.url} is closed, but its last head had been put back, so its commits cannot be exported",
                advice="Export its records with `bucketlog export --offline`, in its checkout that is furthest ahead.",
            )

        async def mark(heartbeat: Listed) -> None:
            etag: str | None = heartbeat.etag
            while etag:
                etag = await old.swap(heartbeat.key, departure(at.store_id, heartbeat.key, at.round), etag)

        await run_each(await old.listing(names.HEARTBEATS), mark, HEARTBEATS_AT_ONCE)
        return later

    async def _stranded(self, former: FormerHome, last: Head, later: list[Frame], stream: IO[bytes] | None) -> Stranded:
        async with records_at(self._checkout, self._old, last) as records:
            stranded = Stranded(self._checkout, records, last, later)
            await stranded.find(former.held)
            if stream:
                await stranded.export(stream)
                in_use = (await self._checkout.read(Mirroring.of, None)).urls
                if set(in_use).isdisjoint((await records.read(Mirroring.of)).urls):
                    await empty_mirrors_left(records.checkout, self._old)
        return stranded

    async def _record_closing(self, former: FormerHome, closed: HeadStatus) -> int | None:
        """From now on a recovery looks there, as at any place that the store has left."""
        left = []
        if closed.forward:
            endpoints = [self._old.bucket.endpoint]
            urls = dict.fromkeys([self._url, self._old.bucket.url])
            left = [Departure.of(url, closed.forward, former.held, endpoints) for url in urls]
        return await self._record(former, f"retire {self._url}", recording(left))

    async def _record(self, former: FormerHome, message: str, also: Writes) -> int | None:
        def plan(view: LocalView) -> Request | None:
            drop, version = dropping([former]), version_of(view, former.key)
            writes = Writes(drop.keys + also.keys, drop.values + also.values)
            return Request(writes, [(former.key, version)], message=message + self._reason) if version else None

        decision = await self._checkout.update(plan, self._fences)
        return decision.commit if decision else None

    async def _shed(self, closed: HeadStatus) -> None:
        """The forwarding address must stay for ever. The end mark keeps the last `head`, and can be deleted."""
        if closed.forward and closed.store_id == self._checkout.store_id and handover_in(closed.body).last:
            shed = closed_head(self._checkout.store_id, closed.forward, Handover())
            try:
                await self._old.swap(names.HEAD, shed, closed.replaces)
            except Unavailable as error:
                logger.warning("The head of %s may still hold its last commits: %s", self._old.bucket.url, error)

    def _report(self, stranded: Stranded, path: Path, commit: int | None) -> Retirement:
        age_s = stranded.newest_at and max(0.0, self._old.time() - stranded.newest_at)
        return Retirement(self._old.bucket.url, "closed", stranded.commits, age_s, str(path), commit)


def _last_head(found: HeadStatus) -> Head | None:
    """None once a retirement has exported it."""
    last = found.forward and handover_in(found.body).last
    return HeadBytes(last).whole() if last else found.head
