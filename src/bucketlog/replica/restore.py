"""Builds a copy of the records from a snapshot and the rounds after it."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import aclosing, suppress
from functools import partial
from typing import Final, NamedTuple, cast

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.errors import Corrupt
from bucketlog.local.claims import Claim, Unproved
from bucketlog.local.copy import Confirmation, LocalCopy, LocalView
from bucketlog.local.staging import StagedCopy
from bucketlog.local.tail import Rounds
from bucketlog.protocol import names
from bucketlog.protocol.frames import attachment_payload
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import PartRef, decode_manifest, total_digest
from bucketlog.protocol.position import Position
from bucketlog.replica.proof import Proof
from bucketlog.replica.routes import Overlay
from bucketlog.stored_log.rounds import read_attachments, read_rounds
from bucketlog.stored_log.shared_objects import download_once
from bucketlog.stored_log.snapshots import read_manifest, read_part
from bucketlog.tasks import Progress, run_all, run_each, to_the_end, unreported

_DOWNLOADS: Final = 12
_DOWNLOAD_BYTES: Final = 160 << 20  # in memory at once: about eight of the largest parts
_CLAIM_SILENCE_S: Final = 4.0


class Plan(NamedTuple):
    """The records that a restore starts from, and the layers that it takes in place of stretches of the log."""

    start: StagedCopy
    overlays: Sequence[Overlay] = ()


async def restore(
    client: BucketClient,
    local: LocalCopy,
    head: Head,
    confirmation: Confirmation | None,
    *,
    plan: Plan | None = None,
    repair: bool = False,
    progress: Progress | None = None,
    limit_bytes_per_s: float | None = None,
    before_switching: Callable[[], Awaitable[object]] | None = None,
    proof: Proof | None = None,
) -> None:
    """Bring the copy to `head.position` in one step, unless it has passed that meanwhile.

    Without a plan, it starts from the newest snapshot.
    `repair` replaces the files even of a copy that is current, or whose state is unreadable.
    Raises `Missing` when it should be tried again with a newer head.
    """
    stage, overlays = plan or Plan(await stage_of(client, local, head.index.snapshots[-1]))
    await _advance(client, stage, head, None, overlays, progress, limit_bytes_per_s)
    publish = partial(stage.publish, confirmation, head.frames, repair=repair)
    await switch(client, local, publish, confirmation, repair, before_switching, proof, stage.release_downloads)


async def switch(
    client: BucketClient,
    local: LocalCopy,
    publish: Callable[[Collection[Claim] | None], bool],
    confirmation: Confirmation | None,
    repair: bool,
    before_switching: Callable[[], Awaitable[object]] | None,
    proof: Proof | None,
    release: Callable[[], None],
) -> None:
    """The last steps of any restore. Only one that sets the copy aside, or passes no round, has no `proof`."""
    offload = client.env.offload
    if before_switching:
        await before_switching()
    while True:
        try:
            is_live = await offload(partial(publish, proof.proved if proof else None))
            break
        except Unproved as unproved:
            await cast(Proof, proof).extend(unproved.claims)
    if not is_live:
        if repair:
            raise Missing("The local copy moved on while it was being repaired", advice="Try again.")
        if confirmation:
            local.confirm(confirmation)
    client.forget_progress()
    await offload(release)
    await offload(local.sweep)


async def make_whole(
    client: BucketClient, local: LocalCopy, progress: Progress | None, limit_bytes_per_s: float | None
) -> None:
    """Turn a copy on demand into a full one at its own position. It needs no `head`."""
    offload, state = client.env.offload, local.files.state()
    tail = Rounds.joined(local.files.tail(state.base, state.position))

    async def build_on(snapshot: SnapshotRef) -> None:
        rounds = Rounds.of([frame for frame in tail.frames if frame.round > snapshot.position.round], tail.attachments)
        stage = await stage_of(client, local, snapshot)

        async def fetch(key: str) -> None:
            rounds.attachments[key] = await client.read(key, partial(attachment_payload, state.position.store_id))

        await offload(stage.require_room)
        download = _Download(client, stage, progress, limit_bytes_per_s)
        await run_all([*download.lanes(), run_each(sorted(rounds.spared), fetch)])
        await offload(partial(stage.apply, rounds.frames, rounds.attachments))
        publish = partial(stage.publish, None, tail.frames[-client.env.tuning.kept_rounds :], repair=False)
        await switch(client, local, publish, None, False, None, None, stage.release_downloads)

    reset_commit = next((frame.commit for frame in tail.frames[:1] if frame.is_reset), 0)
    try:
        await build_on(SnapshotRef(state.snapshot, state.base, 0, reset_commit))
    except (Missing, DamagedObject):  # a copy that needs nothing from its snapshot stays on it after it is collected
        passed = {state.base, *(frame.position(state.base.store_id) for frame in tail.frames)}
        for snapshot in await _stored_snapshots(client, passed - {state.base} if reset_commit else passed):
            with suppress(Missing, DamagedObject):
                if snapshot.key != state.snapshot:
                    return await build_on(snapshot)
        raise


async def _stored_snapshots(client: BucketClient, positions: set[Position]) -> list[SnapshotRef]:
    """Those that hold the records at one of the positions, newest first."""
    oldest, found = min(positions, key=lambda position: position.round), []

    async def note(key: str) -> None:
        with suppress(Missing, DamagedObject):
            manifest = await client.read(key, partial(decode_manifest, oldest.store_id))
            if manifest.position in positions and total_digest(manifest.tables) == manifest.position.digest:
                found.append(SnapshotRef(key, manifest.position, manifest.size))

    keys = [entry.key for entry in await client.listing(names.LINEAGES) if "/snapshots/" in entry.key]
    await run_each([key for key in keys if (names.round_of(key) or 0) >= oldest.round], note)
    return sorted(found, key=lambda snapshot: (-snapshot.position.round, snapshot.key))


async def stage_of(client: BucketClient, local: LocalCopy, snapshot: SnapshotRef) -> StagedCopy:
    manifest = await read_manifest(client, snapshot)
    folded_round = manifest.layers[0].after_round if manifest.layers else None
    tables = manifest.parts, manifest.layer_tables
    return await client.env.offload(partial(StagedCopy, local, snapshot, *tables, folded_round))


async def fetch_parts(client: BucketClient, local: LocalCopy, key: str) -> None:
    """What a follower needs of a reset that no `head` lists yet. It stays where a restore will find it."""
    manifest = await client.read(key, partial(decode_manifest, local.files.state().position.store_id))
    snapshot = SnapshotRef(key, manifest.position, manifest.size, manifest.position.commit + 1)
    tables = ([], manifest.layers[-1].tables) if manifest.layers else (manifest.parts, [])
    stage = await client.env.offload(partial(StagedCopy, local, snapshot, *tables))
    await client.env.offload(stage.require_room)
    await run_all(_Download(client, stage, None, None).lanes())


async def view_at(client: BucketClient, local: LocalCopy, head: Head, snapshot: SnapshotRef, round: int) -> LocalView:
    """The records after `round`, built beside the live copy from a snapshot with no later reset before that round.

    Its files are deleted once the view is no longer referenced.
    """
    await _advance(client, stage := await stage_of(client, local, snapshot), head, round)
    view = await client.env.offload(stage.view)
    await client.env.offload(stage.release_downloads)
    return view


async def _advance(
    client: BucketClient,
    stage: StagedCopy,
    head: Head,
    through: int | None,
    overlays: Sequence[Overlay] = (),
    progress: Progress | None = None,
    limit_bytes_per_s: float | None = None,
) -> None:
    offload = client.env.offload
    overlays = [overlay for overlay in overlays if overlay.reached_round > stage.position.round]
    stage.want(table for overlay in overlays for table in overlay.tables)
    await offload(stage.require_room)
    download = _Download(client, stage, progress, limit_bytes_per_s)

    async def replay(through: int | None) -> None:
        async with aclosing(read_rounds(client, head, stage.position.round, through)) as batches:
            async for frames in batches:
                attachments = await read_attachments(client, head.position.store_id, frames)
                await offload(partial(stage.apply, frames, attachments))

    async def follow_route() -> None:
        for overlay in overlays:
            await replay(overlay.from_round)
            await offload(partial(stage.overlay, overlay.tables, overlay.end, is_reset=overlay.is_reset))
        await replay(through)

    if stage.awaits_reset or any(overlay.is_reset for overlay in overlays):  # passing a reset reads the tables
        await run_all(download.lanes())
        await follow_route()
    else:
        await run_all([*download.lanes(), follow_route()])
    if through is None and stage.position.round <= head.position.round and stage.position != head.position:
        raise Corrupt(
            "The bucket's snapshot and rounds do not lead to its head", advice="Run `bucketlog verify --bucket`."
        )


class _Download:
    def __init__(
        self, client: BucketClient, stage: StagedCopy, progress: Progress | None, limit_bytes_per_s: float | None
    ):
        self._client = client
        self._env = client.env
        self._stage = stage
        self._progress = progress or unreported
        self._pacer = Pacer(client, limit_bytes_per_s)
        self._queue = iter(stage.wanted)
        self._done_bytes, self._total_bytes = 0, sum(ref.size for ref in stage.wanted)

    def lanes(self) -> list[Awaitable[None]]:
        self._progress(0, self._total_bytes)
        sizes = sorted((ref.size for ref in self._stage.wanted), reverse=True)[:_DOWNLOADS]
        while len(sizes) > 1 and sum(sizes) > _DOWNLOAD_BYTES:
            sizes.pop()
        return [self._lane() for _ in sizes]

    async def _lane(self) -> None:
        for ref in self._queue:
            await self._obtain(ref)
            self._client.note_progress(ref.key)  # once, though each try finds it again
            self._done_bytes += ref.size
            self._progress(self._done_bytes, self._total_bytes)
            await self._env.offload(partial(self._stage.sync, ref))

    async def _obtain(self, ref: PartRef) -> None:
        adopt = partial(self._stage.adopt, ref)
        if await self._env.offload(adopt):
            return
        await self._pacer.wait(ref.size)

        async def download() -> None:
            if not await self._env.offload(adopt):  # another process may have just fetched it
                data = await read_part(self._client, ref)
                # Another lane's failure cancels this one, but the next try should find the part.
                await to_the_end(self._env.offload(partial(self._stage.save, ref, data)))

        await download_once(self._client, self._stage.claims, ref.checksum.hex(), _CLAIM_SILENCE_S, download)


class Pacer:
    """Spaces the starts of downloads, to keep to a limit if there is one."""

    def __init__(self, client: BucketClient, limit_bytes_per_s: float | None) -> None:
        self._client, self._env = client, client.env
        self._limit_bytes_per_s = limit_bytes_per_s
        self._next_start_at = self._env.now()

    async def wait(self, size: int) -> None:
        if self._limit_bytes_per_s:
            start_at = max(self._next_start_at, self._env.now())
            self._next_start_at = start_at + size / self._limit_bytes_per_s
            while (wait_s := start_at - self._env.now()) > 1e-3:
                await asyncio.sleep(min(wait_s, 1.0))
                self._client.note_progress(f"{start_at} in {wait_s:.0f} s")  # waiting by choice is not a stall
