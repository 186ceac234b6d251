"""What a recovery's index says of the past, so that checkouts which are only behind catch up, and no others."""

from functools import partial

from bucketlog.protocol.frames import Frame
from bucketlog.protocol.index import Index, Lineage
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.recovery.ancestry import of_unknown_origin
from bucketlog.recovery.salvage import Salvage


def best_index(indexes: list[Index], held: Position) -> Index | None:
    return max(indexes, key=lambda index: (_merit(held, index.lineages), index.sealed_through), default=None)


def _merit(held: Position, lineages: list[Lineage]) -> tuple[bool, int]:
    return held.lineage in [each.id for each in lineages], len(lineages)


def ancestors(
    noted: list[Lineage], salvage: Salvage, held: Position, disputed: tuple[int, int] | None
) -> list[Lineage]:
    """Checkouts on a lineage that is left out will be refused, and keep their files."""
    passed = salvage.ancestry.lineages
    stated = [*(index.lineages for index in salvage.indexes), *salvage.origins.ancestors_of(passed)]
    known = max(stated, key=partial(_merit, held), default=[])
    if noted:  # the index can add only what came after them
        ids = [lineage.id for lineage in known]
        known = noted + (known[ids.index(noted[-1].id) + 1 :] if noted[-1].id in ids else [])
    if shared := [number for number, lineage in enumerate(known, 1) if lineage.id in passed]:
        known = known[: max(shared[-1], len(noted))]  # a leap to a snapshot passes over some that the records name
    elif disputed:  # a fork of the other history would vouch for checkouts that hold its commits
        known = [each for each in known if each in noted or not each.fork or each.fork.round + 1 < disputed[0]]
    else:  # what the index lacks, the names of objects show
        listed = sorted(salvage.first_rounds, key=salvage.first_rounds.__getitem__)
        since = min(salvage.first_rounds.get(id, held.round + 1) for id in passed)
        forks = [(each.fork.round, each.cause) for each in noted if each.fork]
        after = max((round + RECOVERY_GAP * (cause == "recover") for round, cause in forks), default=0)
        older = [id for id in listed if id not in passed and after <= salvage.first_rounds[id] < since]
        known = known + [of_unknown_origin(id) for id in older if id not in [lineage.id for lineage in known]]
    return known + [lineage for id, lineage in passed.items() if id not in [each.id for each in known]]


def beyond_trail(disputed: tuple[int, int] | None, recent: list[Frame]) -> tuple[int, int] | None:
    """Over the recent rounds, the trail tells a checkout that is only behind from one of another history."""
    if not (disputed and recent):
        return disputed
    (first, last), trail = disputed, range(recent[0].round - 1, recent[-1].round + 1)
    first, last = trail.stop if first in trail else first, trail.start - 1 if last in trail else last
    return (first, last) if first <= last else None
