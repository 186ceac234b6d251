"""Finds the slots that keep a job waiting, as a dead runner's do.

In a backlog no slot is free to step in for them, and the next that comes would be given a later job.
"""

import math
from collections.abc import Iterator
from itertools import takewhile
from operator import itemgetter
from typing import Final

from bucketlog.jobs.ledger.keys import runner_of
from bucketlog.jobs.runner.board import Board
from bucketlog.jobs.runner.matching import paired_slots

_LOOK_S: Final = 0.25  # in a burst, the line is too long to walk at each change
_SLOW_RUNNERS_S: Final = 15.0  # more, for one that was late and has come back: it is probably far from the bucket
_SLOWNESS_KEPT_S: Final = 600.0


class MissedTurns:
    """Since when this runner has seen each of the others' slots with a job to claim."""

    def __init__(self, board: Board, own_runner: bytes) -> None:
        self._board, self._own_runner = board, own_runner
        self._late_at: dict[bytes, float] = {}  # by runner
        self._paired: dict[tuple[bytes, float], float] = {}  # by slot, and when it joined the line; oldest first
        self._looked_at = -math.inf

    def first_since(self, now: float, must_look: bool) -> float:
        """For the slot that has had one for longest. It is never later than the next look will say."""
        board = self._board
        if not (board.due_count and board.slots):
            self._paired = {}
            return math.inf
        if now < self._looked_at + _LOOK_S and not must_look:
            return next((since for _, since in self._still_in_line()), now)
        self._late_at = {runner: at for runner, at in self._late_at.items() if now < at + _SLOWNESS_KEPT_S}
        places = ((slot, board.slots[slot][1]) for slot in paired_slots(board) if runner_of(slot) != self._own_runner)
        since = {place: self._paired.get(place, now + self._allowance_s(place[0])) for place in places}
        self._paired = dict(sorted(since.items(), key=itemgetter(1)))
        self._looked_at = now
        return next(iter(self._paired.values()), math.inf)

    def paired_by(self, time: float) -> list[bytes]:
        """Those that have had one ever since then."""
        late = [slot for slot, _ in takewhile(lambda each: each[1] <= time, self._still_in_line())]
        self._late_at |= dict.fromkeys(map(runner_of, late), time)
        return late

    def start_again(self) -> None:
        self._paired = {}

    def _allowance_s(self, slot: bytes) -> float:
        return _SLOW_RUNNERS_S if runner_of(slot) in self._late_at else 0.0

    def _still_in_line(self) -> Iterator[tuple[bytes, float]]:
        for (slot, joined_at), since in self._paired.items():
            if (place := self._board.slots.get(slot)) and place[1] == joined_at:
                yield slot, since
