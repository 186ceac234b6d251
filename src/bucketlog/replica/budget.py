"""The store's budget for polls, and the pace at which it lets each machine poll. Both come from one system record."""

from typing import Final

import msgspec

from bucketlog.local.view import LocalView
from bucketlog.protocol.frames import Frame, key_mark
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Writes, version_of
from bucketlog.tuning import Tuning

_KEY: Final = SYSTEM + b"polling"
_MARK: Final = key_mark(_KEY)


class Polling(msgspec.Struct, frozen=True):
    """The owner's budget, and the last count of the fleet. A small fleet needs no count, and has none."""

    budget: float | None = None  # polls a second, for all machines together
    machines: float = 0.0  # with an awake checkout
    checkouts: float = 0.0  # awake
    counted_at: float = 0.0  # by the bucket's clock

    @classmethod
    def of(cls, view: LocalView) -> "Polling":
        try:
            return msgspec.json.decode(entry[0], type=cls) if (entry := view.get(_KEY)) else cls()
        except msgspec.DecodeError:
            return cls()

    def replacing(self, view: LocalView, message: str) -> Request:
        writes = Writes([_KEY], [msgspec.json.encode(self)])
        return Request(writes, expect=[(_KEY, version_of(view, _KEY))], message=message)

    def polls_per_s(self, tuning: Tuning) -> float:
        """The default grows with the fleet, so that a bill is in proportion to those whom it serves."""
        by_size = tuning.polls_per_checkout * self.checkouts
        return self.budget or min(tuning.most_polls_per_s, max(tuning.least_polls_per_s, by_size))

    def pace_s(self, tuning: Tuning) -> float:
        """Seconds between one machine's polls."""
        return max(tuning.quickest_poll_s, self.machines / self.polls_per_s(tuning))


def uncounted_pace_s(poll_s: float, tuning: Tuning) -> float:
    """Without a count of machines. Checkouts of release 0.1.0 may have counted each other, which gives `poll_s`."""
    return poll_s if poll_s > 1 else tuning.quickest_poll_s


def may_change_polling(frame: Frame) -> bool:
    return frame.may_change_system and frame.may_change(_MARK)
