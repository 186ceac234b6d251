"""A line of calls, which the log decides in the order of their joining. There is no I/O here.

A call's write names the write ahead of it, and the judge decides it only once that one has its last verdict. So a
whole line can share a round, however its posts arrive. Any link that was ever sent stays true, since an id gets such a
verdict only after all that were ahead of it. A write whose link can no longer be met is simply sent with another.

A write is held while there is none ahead that it could name: as that call prepares or prepares again, makes a round
of its own, goes in steps, or is being settled.
"""

from __future__ import annotations

import asyncio
import enum
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol

from bucketlog.errors import Conflict, Unavailable
from bucketlog.tasks import set_to
from bucketlog.writer.call.interruptions import numbers
from bucketlog.writer.call.lineage import CallLineage

if TYPE_CHECKING:
    from bucketlog.writer.call.pending import Write


class _Call(Protocol):
    def waits_for(self, other: Any) -> bool: ...


class Holds(enum.IntEnum):
    """How long a call holds up those behind it."""

    NOT = enum.auto()  # it only begins after those ahead
    UNTIL_VERDICT = enum.auto()  # it is one commit
    UNTIL_COMMIT = enum.auto()  # it is one commit, which it may plan again after a conflict
    UNTIL_RETURN = enum.auto()  # it may make any number. They follow no write, so it should reach the front first


class Line:
    def __init__(self) -> None:
        self.last: Place | None = None
        self.edits = 0  # in it
        self.moves = 0  # grows as long as the calls at its front get on

    def places(self) -> list[Place]:
        """From its front."""
        places, place = [], self.last
        while place:
            places.append(place)
            place = place.ahead
        return places[::-1]

    @property
    def is_behind_a_long_call(self) -> bool:
        """One that is still running, and has time limits of its own."""
        return any(front.holds is Holds.UNTIL_RETURN and not front.has_ended for front in self.places()[:1])


class Place:
    """One call's place. With no `line` it has no order, and only keeps the call's lineage."""

    ahead: Place | None = None
    behind: Place | None = None
    write: Write | None = None  # its latest
    is_in_line = has_ended = False
    _was_followed = False
    stands_at: bytes | None = None  # for its writes
    _is_edit = is_behind_edit = False  # a call that joined as more than a commit or a submission, and may change a job
    runs_callers_code = False  # whose calls are new ones, and no steps of it
    number = 0  # once it is open: it and all ahead have begun their commits, so the next may begin too
    on_passing: Callable[[Write], None] | None = None  # of a call ahead, which its write may be held for
    linger: Callable[[Place], None] | None = None  # has it leave once no write of it can land
    _may_open: asyncio.Future[None] | None = None

    def __init__(
        self, lineage: CallLineage, line: Line | None = None, holds: Holds = Holds.NOT, call: _Call | None = None
    ) -> None:
        self.lineage, self.line, self.holds, self.call = lineage, line, holds, call
        self.task = asyncio.current_task()
        self._watchers: dict[asyncio.Future[None], None] = {}
        if line is None:
            return
        ahead, behind = line.last, None
        # Those that were called after its loop had stopped are waiting for this call's end.
        while call and ahead and not ahead.number and ahead.call and ahead.call.waits_for(call):
            ahead, behind = ahead.ahead, ahead
        self.ahead = ahead
        if holds is not Holds.NOT:
            self.is_in_line, self.behind = True, behind
            self._is_edit, self.is_behind_edit = holds is not Holds.UNTIL_VERDICT, line.edits > 0
            line.edits += self._is_edit
            self._link(ahead, self)
            self._link(self, behind)

    def _link(self, ahead: Place | None, behind: Place | None) -> None:
        if ahead:
            ahead.behind = behind
            ahead._was_followed |= behind is not None
        if behind:
            behind.ahead = ahead
        elif self.line:
            self.line.last = ahead

    @property
    def is_linked(self) -> bool:
        """Whether its writes name the one ahead, and may be named."""
        return self.is_in_line and self.holds is not Holds.UNTIL_RETURN

    async def reach_front(self) -> None:
        """Returns once the calls that are ahead of it have left."""
        while ahead := self.ahead:
            if ahead.is_in_line:
                ahead._watchers[left := asyncio.get_running_loop().create_future()] = None
                try:
                    await left
                finally:
                    del ahead._watchers[left]
            else:
                self.ahead = ahead.ahead

    @property
    def may_open(self) -> bool:
        return self.ahead is None or self.ahead.number > 0

    async def wait_to_open(self) -> None:
        while not self.may_open:
            self._may_open = asyncio.get_running_loop().create_future()
            await self._may_open

    def open(self) -> None:
        self.number = next(numbers)
        if self.behind:
            self.behind._let_open()

    def _let_open(self) -> None:
        """A whole run is woken at once, or a busy loop could let them in more slowly than new ones come."""
        place: Place | None = self
        while place and place._may_open and not place._may_open.done():
            _wake(place._may_open)
            place = place.behind

    def require_turn(self) -> None:
        """Its turn ends with a last verdict, since those behind it may then land."""
        if self._was_followed and self.write and self.write.is_last:
            raise Unavailable("Others kept changing the same records, so nothing was written. Try again.")

    def attach(self, write: Write) -> None:
        if self.is_linked:
            write.place, write.number, self.write = self, self.number, write
            write.may_be_replanned = self.holds is Holds.UNTIL_COMMIT
            write.stands_at = self.stands_at if write.may_be_replanned else b""  # for a follower with other fences

    def note_commit(self, rewound: tuple[bytes, bytes] | None) -> None:
        """`rewound` has the lineages before and after it, if it began one."""
        place = self.behind
        while rewound and place:
            place.lineage.follow_rewind(*rewound)
            place = place.behind
        if self.line and self.is_in_line:
            self.line.moves += 1
            if self.is_linked:
                self.leave()

    def end(self, error: BaseException | None) -> None:
        """As its call does."""
        self.has_ended = True
        if error is None or isinstance(error, Conflict):
            if self.line and self.is_in_line and not self.ahead:
                self.line.moves += 1
        elif self.behind and self.linger and not isinstance(error, GeneratorExit):
            return self.linger(self)
        self.leave()

    def leave(self) -> None:
        """It keeps `ahead`, for those who watch it."""
        write, behind = self.write, self.behind
        self.write = self.behind = self.task = None  # tasks that its call started keep it in their contexts
        if not (self.line and self.is_in_line):
            return
        self.is_in_line = False
        self.line.edits -= self._is_edit
        self._link(self.ahead, behind)
        for watcher in self._watchers:
            _wake(watcher)
        if behind is None:
            return
        if behind._may_open and behind.may_open:
            behind._let_open()
        if behind.write and behind.on_passing and (behind.write.is_held or not (write and write.is_last)):
            with suppress(RuntimeError):  # as in `_wake`
                behind.on_passing(behind.write)


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        with suppress(RuntimeError):  # a task that is dropped with its loop ends after that has closed
            waiter.set_result(None)


class _Block(NamedTuple):
    """Code that has lines of its own."""

    only: Line | None  # in place of this one, or else of every database's
    outer: _Block | None
    lines: dict[Line, Line]


_block: ContextVar[_Block | None] = ContextVar("bucketlog_lines", default=None)


@contextmanager
def own_line(only: Line | None = None) -> Iterator[None]:
    """For the block's calls, and those of the tasks that it starts."""
    with set_to(_block, _Block(only, _block.get(), {})):
        yield


def current_line(databases: Line) -> Line:
    block = _block.get()
    while block and block.only not in (None, databases):
        block = block.outer
    if block is None:
        return databases
    return block.lines.get(databases) or block.lines.setdefault(databases, Line())
