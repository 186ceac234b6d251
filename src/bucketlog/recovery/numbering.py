"""A recovery's commit numbers must be above those of any that were lost whole. Only the date orders them."""

from typing import Final

_EPOCH: Final = 1_767_225_600  # 2026 begins
_COMMITS_PER_S: Final = 100_000  # far more than any store makes
_LOWEST: Final = 10**12  # older releases gave the date's number, plus a billion for each recovery
_HIGHEST: Final = 5 * 10**14  # names have 15 digits, and a date may be wrong by centuries


def commit_before(date: float, highest_known: int, jump: int) -> int:
    """The number that a recovery's own follows. It jumps only if that date, or an earlier one's, is wrong."""
    dated = min(_LOWEST + int(_COMMITS_PER_S * max(0, date - _EPOCH)), _HIGHEST)
    return dated if dated > highest_known + _COMMITS_PER_S else highest_known + jump
