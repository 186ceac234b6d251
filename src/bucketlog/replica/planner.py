"""Finds out what a catch-up could start from and go by, and picks the cheapest."""

import math
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.errors import HistoryGone
from bucketlog.local.copy import LocalCopy
from bucketlog.local.shared_tables import Offer, SharedTables
from bucketlog.local.staging import StagedCopy
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import Manifest, PartRef
from bucketlog.protocol.position import Position
from bucketlog.replica.restore import Plan, stage_of
from bucketlog.replica.routes import Route, Routes
from bucketlog.stored_log.rounds import list_rounds
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.tasks import run_each

_OFFERS_TRIED = 3  # a neighbour may replace its offer while the files are being checked


class Planner:
    """Plans catch-ups to one version of `head`. It reads each manifest once."""

    def __init__(
        self, client: BucketClient, local: LocalCopy, objects: SharedObjects, head: Head, cost_per_log_byte: float
    ) -> None:
        self._client = client
        self._local = local
        self._objects = objects
        self._shared = SharedTables(local.files)
        self._head = head
        self._cost_per_log_byte = cost_per_log_byte
        self._manifests: dict[SnapshotRef, Manifest | None] = {}

    async def can_beat(self, held: Position, cost: float) -> bool:
        if self._head.index.snapshots[-1].size < cost:
            return True
        offer = await self._usable_offer(held)
        return bool(await self._route([offer.base if offer else held], cost - 1))

    async def plan(self, held: Position | None, *, only_resets: bool) -> Plan:
        """Given `held`, which must be a prefix of the log, it may build on the copy's own records.

        With `only_resets` it takes neither a neighbour's tables nor a layer that was made from the log.
        """
        index, from_snapshot = self._head.index, partial(stage_of, self._client, self._local)
        for _ in range(0 if only_resets else _OFFERS_TRIED):
            offer = await self._usable_offer(held)
            if not (offer and (route := await self._route([offer.base], index.snapshots[-1].size))):
                break
            if stage := await self._staged(offer):
                return Plan(stage, route.overlays)
            self._shared.withdraw(offer)
        if route := await self._route([held] if held else [], index.snapshots[-1].size, only_resets):
            return Plan(await self._client.env.offload(partial(StagedCopy.of_live_copy, self._local)), route.overlays)
        after_base = replace(at := index.base.position, round=at.round + bool(index.base.reset_commit))
        if only_resets and (route := await self._route([after_base], math.inf, only_resets)):
            return Plan(await from_snapshot(index.base), route.overlays)
        return Plan(await from_snapshot(index.snapshots[-1]))

    def offer_beyond_head(self) -> Offer | None:
        offer = self._shared.offer(self._head.position.store_id)
        return offer if offer and offer.base.round > self._head.position.round else None

    async def _usable_offer(self, held: Position | None) -> Offer | None:
        """A neighbour's tables, if they are further than the copy, hold nothing erased, and stand on this log."""
        head, offer = self._head, self._shared.offer(self._head.position.store_id)
        if not offer or offer.folded_round < head.index.history_round or (held and offer.base.round <= held.round):
            return None
        with suppress(Missing, DamagedObject, HistoryGone):
            frames = await list_rounds(self._objects, head, offer.base.round, offer.base.round + 1)
            if frames[0].follows(offer.base) if frames else offer.base == head.position:
                return offer
            self._shared.withdraw(offer)
        return None

    async def _staged(self, offer: Offer) -> StagedCopy | None:
        """None unless every file is on this machine, and passes its checksum."""
        offload, start = self._client.env.offload, SnapshotRef("", offer.base, 0)
        stage = await offload(partial(StagedCopy, self._local, start, offer.parts, offer.runs, offer.folded_round))

        async def adopt(ref: PartRef) -> None:
            await offload(partial(stage.adopt, ref))
            self._client.note_progress(ref.checksum.hex())

        await run_each(stage.wanted, adopt)
        return None if stage.wanted else stage

    async def _route(self, starts: list[Position], most_cost: float, only_resets: bool = False) -> Route | None:
        index, first_round = self._head.index, min((start.round for start in starts), default=math.inf)
        later = [each for each in index.snapshots if each.position.round >= first_round and not each.is_base]
        useful = [each for each in later if each.reset_commit or not only_resets]
        await run_each([each for each in useful if each not in self._manifests], self._read_manifest)
        manifests = {each: manifest for each in useful if (manifest := self._manifests[each])}
        route = Routes(index, manifests, self._cost_per_log_byte).cheapest(starts, only_resets=only_resets)
        return route if route and route.cost <= most_cost else None

    async def _read_manifest(self, snapshot: SnapshotRef) -> None:
        self._manifests[snapshot] = None
        with suppress(Missing, DamagedObject):  # another route may do without it
            self._manifests[snapshot] = await self._objects.read(snapshot.key, snapshot.decode_manifest)
