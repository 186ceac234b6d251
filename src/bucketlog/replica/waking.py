"""Which of a machine's processes are woken for a piece of news. There is no I/O and no clock here.

A wake costs a process about as much for ten rounds as for one, so a busy log's rounds are saved up.
"""

import enum
import math
from collections.abc import Iterable
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

_CROWDED_GAP_S: Final = 0.25  # a burst has a dozen rounds a second
_MOST_ANSWERED: Final = 48  # that the news has room for


class Interest(enum.StrEnum):
    """For which rounds a process is woken. Each includes those after it."""

    ALL = "a"
    SYSTEM = "s"  # those that change jobs or leases
    IDLE = "i"  # the same, and it need not hear soon that there have been none
    VERDICTS = "v"  # those that decide its own writes


class Waking(Struct, frozen=True, array_like=True, gc=False):
    """It is part of the news, so that whoever hears from `head` next goes on from here."""

    at: float = -math.inf  # when all were last woken,
    log_bytes: tuple[int, ...] = 0, 0, 0  # and how long the log was the last few times
    is_system_unheard: bool = True  # jobs or leases have changed since then, or the log has grown far
    passed_over_some: bool = False  # of those who watch
    answered: dict[bytes, float] = {}  # the tags of a crowd's writers who were just woken for a verdict, and when

    def answering(self, tags: Iterable[bytes], now: float) -> "Waking":
        """They take the news with their verdicts, and will probably have more soon, so a wake passes them over."""
        answered = {tag: at for tag, at in self.answered.items() if 0 <= now - at < _CROWDED_GAP_S}
        answered |= dict.fromkeys(tags, now)
        return replace(self, answered=answered if len(answered) <= _MOST_ANSWERED else {})

    def hearing(
        self, log_bytes: int, is_system: bool, is_crowded: bool, gap_s: float, now: float
    ) -> tuple["Waking", tuple[Interest, ...]]:
        """With those to wake now. `gap_s` is what the host's load calls for between wakes."""
        is_system |= self.is_system_unheard
        gap_s = max(gap_s, _CROWDED_GAP_S) if is_crowded else 0.0
        if (log_bytes == self.log_bytes[-1] and not self.passed_over_some) or 0 <= now - self.at < gap_s:
            return replace(self, is_system_unheard=is_system), ()
        woken = (Interest.ALL, Interest.SYSTEM) if is_system else (Interest.ALL,)
        return Waking(now, (*self.log_bytes[1:], log_bytes), False, bool(self.answered), self.answered), woken
