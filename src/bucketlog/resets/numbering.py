"""A recovery's commit numbers must be above those of an earlier one that was lost whole. Only the date orders them."""

from typing import Final

from bucketlog.protocol.index import Lineage
from bucketlog.protocol.position import RECOVERY_GAP

_EPOCH: Final = 1_767_225_600  # 2026 begins
_COMMITS_PER_S: Final = 100_000  # far more than any store makes
_HIGHEST_DATED: Final = 5 * 10**14  # names have 15 digits, and a date may be wrong by centuries


def lowest_commit(date: float, known: list[Lineage]) -> int:
    """Each known recovery adds its jump. Or the date would count for nothing until it had caught up with those."""
    recoveries = 1 + sum(lineage.cause == "recover" for lineage in known)
    return min(int(_COMMITS_PER_S * (date - _EPOCH)), _HIGHEST_DATED) + recoveries * RECOVERY_GAP
