"""Restores a copy on demand: it fetches a manifest, the log after it, and the records that it keeps."""

from collections.abc import Awaitable, Callable
from functools import partial

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.local.copy import Confirmation, LocalCopy
from bucketlog.local.holding import Keep, Need
from bucketlog.local.missed_changes import Leg
from bucketlog.local.on_demand_stage import OnDemandStage
from bucketlog.local.remote_table import KeptTable
from bucketlog.local.tail import Rounds
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import Manifest
from bucketlog.replica.proof import Proof
from bucketlog.replica.restore import Pacer, switch
from bucketlog.stored_log.ranges import RangeReader
from bucketlog.stored_log.rounds import list_between, list_rounds, read_attachments
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.stored_log.snapshots import read_manifest
from bucketlog.tasks import Progress, run_all, run_each, unreported

_TABLES_AT_ONCE = 32


async def restore_on_demand(
    client: BucketClient,
    objects: SharedObjects,
    local: LocalCopy,
    head: Head,
    confirmation: Confirmation | None,
    keep: Keep,
    repair: bool,
    progress: Progress | None,
    limit_bytes_per_s: float | None,
    before_switching: Callable[[], Awaitable[object]] | None,
    proof: Proof | None,
    *,
    only_by_thin: bool = False,
) -> None:
    """Like `restore`, from the newest snapshot. It also replaces a copy on demand that has reached `head`."""
    offload, report, store_id = client.env.offload, progress or unreported, head.position.store_id
    new_stage = partial(OnDemandStage, local, head, keep, repair=repair)
    stage = await offload(new_stage)
    if only_by_thin and not stage.is_by_thin:
        return
    rounds, ranges = stage.held_rounds, RangeReader(client, Pacer(client, limit_bytes_per_s).wait)

    async def fetch_manifest(snapshot: SnapshotRef) -> Manifest:
        """A new copy needs every piece, and gets them in one request."""
        if snapshot.reset_commit or not (snapshot.root or stage.extends_copy):
            return await read_manifest(client, snapshot)
        remote = stage.remote_manifest(snapshot)
        if stage.extends_copy:
            await ranges.fetch([remote], Need())
        else:
            remote.store(0, await objects.read(snapshot.key, remote.verified))
        return remote.read()

    async def fetch_kept() -> None:
        manifests, gaps = dict[SnapshotRef, Manifest](), dict[SnapshotRef, Rounds]()

        async def note_manifest(snapshot: SnapshotRef) -> None:
            manifests[snapshot] = await fetch_manifest(snapshot)

        async def note_gap(leg: Leg) -> None:
            frames = await list_between(objects, head, leg.start, leg.goal.position)
            gaps[leg.goal] = Rounds(frames, await read_attachments(objects, store_id, frames, keep=keep))

        layered = [leg.goal for leg in stage.legs[:-1] if not leg.goal.is_base]
        by_log = [leg for leg in stage.legs if leg.goal.is_base]
        await run_all([*map(note_manifest, [*layered, stage.snapshot]), *map(note_gap, by_log)])
        tables = await offload(partial(stage.tables_to_fetch, manifests, gaps))
        done_bytes, total_bytes = 0, sum(table.ref.size for table in tables)

        async def fetch(table: KeptTable) -> None:
            nonlocal done_bytes
            await ranges.fetch([table], stage.need)
            report(done_bytes := done_bytes + table.ref.size, total_bytes)

        await run_each(tables, fetch, _TABLES_AT_ONCE)

    async def fetch_kept_somehow() -> None:
        """The way round a base is only a short cut."""
        nonlocal stage
        try:
            await fetch_kept()
        except (Missing, DamagedObject):
            if not any(leg.goal.is_base for leg in stage.legs):
                raise
            stage = await offload(partial(new_stage, afresh=True))
            await fetch_kept()

    async def fetch_rounds() -> None:
        if not rounds.frames:
            rounds.frames = await list_rounds(objects, head, stage.snapshot.position.round, head.position.round)
            rounds.attachments = await read_attachments(objects, store_id, rounds.frames, keep=keep)

    await run_all([fetch_kept_somehow(), fetch_rounds()])
    publish = partial(stage.publish, rounds, confirmation)
    await switch(client, local, publish, confirmation, repair, before_switching, proof, lambda: None)
