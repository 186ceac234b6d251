"""Chooses the cheapest way to the newest snapshot: by the log, by layers, by its parts, or by a mix. It has no I/O."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from bucketlog.protocol.index import Index, SnapshotRef
from bucketlog.protocol.manifest import Manifest, PartRef
from bucketlog.protocol.position import Position


class Overlay(NamedTuple):
    """Tables that take a copy to `end` from any round that is at least `from_round`."""

    from_round: int
    tables: list[PartRef]
    end: Position
    is_reset: bool = False  # then they are a reset's own, and its round comes after `end`

    @property
    def reached_round(self) -> int:
        return self.end.round + self.is_reset


class Route(NamedTuple):
    """From `start`, replay the log up to each overlay and lay it on. Then replay the rest."""

    cost: float  # in bytes of tables
    start: Position
    overlays: tuple[Overlay, ...] = ()


class Routes:
    """The ways that one index offers. `manifests` are of those snapshots whose layers may be used."""

    def __init__(self, index: Index, manifests: Mapping[SnapshotRef, Manifest], cost_per_log_byte: float) -> None:
        self._index = index
        self._cost_per_log_byte = cost_per_log_byte
        self._overlays = [overlay for pair in manifests.items() for overlay in _overlays_of(*pair)]
        layers = [layer for manifest in manifests.values() for layer in manifest.layers]
        self._attached_bytes = {layer.end: layer.attached_bytes for layer in layers if layer.end}
        self._attached_bytes |= {snapshot.position: snapshot.attached_bytes for snapshot in index.snapshots}
        self._resets = {each.position.round + 1: each.position for each in index.snapshots if each.reset_commit}
        positions = [*self._attached_bytes, *(manifest.position for manifest in manifests.values())]
        self._stops = self._resets | {position.round: position for position in positions}

    def has_log_after(self, start: Position) -> bool:
        """Earlier rounds may still be in a segment, but nothing keeps the objects that they refer to."""
        return start.round >= self._index.history_round

    def replay_cost(self, start: Position, end: Position) -> float:
        return (self._bytes_through(end) - self._bytes_through(start)) * self._cost_per_log_byte

    def _bytes_through(self, position: Position) -> int:
        """At most: only snapshots and layers say how much had been attached."""
        counts = [count for at, count in self._attached_bytes.items() if at.round >= position.round]
        return position.log_bytes + min(counts, default=self._index.attached_bytes)

    def cheapest(self, starts: Sequence[Position], *, only_resets: bool = False) -> Route | None:
        """From one of the positions at which the records are at hand. None if only a snapshot's parts will do.

        With `only_resets` it takes no layer that was made from the log.
        """
        starts = list(filter(self.has_log_after, starts))
        if not starts:
            return None
        best = {start.round: Route(0, start) for start in starts}
        stops = self._stops | {start.round: start for start in starts}
        goal = max(self._index.snapshots[-1].position.round, *self._resets, *best)

        def note(round: int, route: Route) -> None:
            if round not in best or route.cost < best[round].cost:
                best[round] = route

        rounds = sorted(round for round in stops if round <= goal)
        for round, next_round in pairwise(rounds):
            if route := best.get(round):
                if next_round not in self._resets:
                    cost = self.replay_cost(stops[round], stops[next_round])
                    note(next_round, route._replace(cost=route.cost + cost))
                for overlay in self._overlays:
                    if overlay.from_round <= round < overlay.reached_round and (overlay.is_reset or not only_resets):
                        cost = sum(table.size for table in overlay.tables)
                        note(overlay.reached_round, Route(route.cost + cost, route.start, (*route.overlays, overlay)))
        return best.get(goal)


def _overlays_of(snapshot: SnapshotRef, manifest: Manifest) -> Iterator[Overlay]:
    layers = manifest.at_version(snapshot.reset_commit).layers
    yield from (Overlay(layer.after_round, layer.tables, layer.end) for layer in layers if layer.end)
    if layers and snapshot.reset_commit:
        yield Overlay(manifest.position.round, layers[-1].tables, snapshot.position, is_reset=True)
