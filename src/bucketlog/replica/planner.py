"""Finds out what a catch-up could start from and go by, and picks the cheapest."""

import math
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.local.copy import LocalCopy
from bucketlog.local.staging import StagedCopy
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import Manifest
from bucketlog.protocol.position import Position
from bucketlog.replica.restore import Plan, stage_of
from bucketlog.replica.routes import Route, Routes
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.tasks import in_lanes


class Planner:
    """For one version of `head`. It reads each manifest once."""

    def __init__(
        self, client: BucketClient, local: LocalCopy, objects: SharedObjects, head: Head, cost_per_log_byte: float
    ) -> None:
        self._client = client
        self._local = local
        self._objects = objects
        self._head = head
        self._cost_per_log_byte = cost_per_log_byte
        self._manifests: dict[SnapshotRef, Manifest | None] = {}

    async def can_beat(self, held: Position, cost: float) -> bool:
        return self._head.index.snapshots[-1].size < cost or bool(await self._route([held], cost - 1))

    async def plan(self, held: Position | None, *, only_resets: bool) -> Plan:
        """Given `held`, which must be a prefix of the log, it may build on the copy's own records."""
        index, from_snapshot = self._head.index, partial(stage_of, self._client, self._local)
        if route := await self._route([held] if held else [], index.snapshots[-1].size, only_resets):
            from_own = partial(self._client.env.offload, partial(StagedCopy.of_live_copy, self._local))
            return Plan(from_own, route.overlays)
        after_base = replace(at := index.base.position, round=at.round + bool(index.base.reset_commit))
        if only_resets and (route := await self._route([after_base], math.inf, only_resets)):
            return Plan(partial(from_snapshot, index.base), route.overlays)
        return Plan(partial(from_snapshot, index.snapshots[-1]))

    async def _route(self, starts: list[Position], most_cost: float, only_resets: bool = False) -> Route | None:
        index, first_round = self._head.index, min((start.round for start in starts), default=math.inf)
        later = [each for each in index.snapshots if each.position.round >= first_round and not each.is_base]
        useful = [each for each in later if each.reset_commit or not only_resets]
        await in_lanes([each for each in useful if each not in self._manifests], self._read_manifest)
        manifests = {each: manifest for each in useful if (manifest := self._manifests[each])}
        route = Routes(index, manifests, self._cost_per_log_byte).cheapest(starts, only_resets=only_resets)
        return route if route and route.cost <= most_cost else None

    async def _read_manifest(self, snapshot: SnapshotRef) -> None:
        self._manifests[snapshot] = None
        with suppress(Missing, DamagedObject):  # another route may do without it
            self._manifests[snapshot] = await self._objects.read(snapshot.key, snapshot.decode_manifest)
