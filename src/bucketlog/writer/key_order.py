"""Keeps a write behind every earlier one of its database that changes any of the same keys.

Writes upload their values side by side, and then join the writer's line in order. `posting.py` and `PutOff` keep that
order, so they can share rounds. But a *wide* write, which has prefixes or is judged ahead, is never in the line
together with one that it meets: the later waits for the earlier's end. It does not meet one on a counter that both
only add to, since the sum is the same in either order.
"""

import asyncio
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from functools import cached_property
from itertools import chain, takewhile

from bucketlog.errors import OutcomeUnknown, Unavailable
from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import SYSTEM
from bucketlog.tasks import call_on
from bucketlog.writer.right_of_way import is_claimant


def changed_keys(request: Request, attached: Collection[bytes] = ()) -> list[bytes]:
    """The users' keys that it names."""
    keys = [*request.writes.keys, *attached, *(key for key, _ in request.adds + request.patches)]
    return [key for key in keys if not key.startswith(SYSTEM)]


def _ordered_keys(request: Request, attached: Collection[bytes] = ()) -> frozenset[bytes]:
    """Empty for a transaction with right of way, since writes are held back so that it can pass them."""
    return frozenset(() if is_claimant([*request.writes.keys, *attached]) else changed_keys(request, attached))


def _counters(request: Request) -> set[bytes]:
    """The keys that it adds to whatever their values are."""
    guarded = (key for key, _ in chain(request.expect, request.at_least, request.at_most))
    return {key for key, _ in request.adds}.difference(guarded) if request.adds and not request.ranges else set()


class Place:
    """One write's place in the order."""

    def __init__(
        self, request: Request, is_wide: bool, busy_keys: Counter[bytes], busy_counters: Counter[bytes]
    ) -> None:
        """The busy ones are those of all the earlier writes, so that no two are compared key by key."""
        self.keys, self.is_wide = _ordered_keys(request), is_wide
        self._shared_keys = {key for key in self.keys if key in busy_keys}
        self.counters = self.keys & _counters(request)
        self._other_keys = self.keys - self.counters if self.counters else self.keys
        self._shared_other_keys = self._shared_keys - self.counters
        self._contested_counters = {key for key in self.counters if busy_keys[key] > busy_counters[key]}
        self._prefixes = request.prefixes
        self.may_overlap = True  # False if no prefix is at stake between it and any earlier write
        self.failures_ahead = 0  # in a row, ending with the last that it waited for
        self.turn: asyncio.Future[None] | None = None  # once it waits
        self.holds: list[Place] = []
        self.unchecked: list[Place] = []  # ahead of it when it began to wait, oldest last

    @property
    def is_called(self) -> bool:
        """Whether it will be in line before any task that is woken from now on runs."""
        return not self.is_wide and self.turn is not None and self.turn.done()

    @cached_property
    def _sorted_names(self) -> list[bytes]:
        return sorted(chain(self.keys, self._prefixes))

    def meets(self, earlier: "Place") -> bool:
        if not (self.is_wide or earlier.is_wide):
            return not self._shared_keys.isdisjoint(earlier.keys)
        shares_a_key = not (
            self._shared_other_keys.isdisjoint(earlier.keys)
            and self._contested_counters.isdisjoint(earlier._other_keys)
        )
        if shares_a_key or not self.may_overlap:
            return shares_a_key
        return any(map(earlier._reaches, self._prefixes)) or any(map(self._reaches, earlier._prefixes))

    def _reaches(self, prefix: bytes) -> bool:
        at = bisect_left(names := self._sorted_names, prefix)
        return at < len(names) and names[at].startswith(prefix)


class _BusyPrefixes:
    """Tells once whether a new write needs its prefixes compared with each earlier one's."""

    def __init__(self, keys: Counter[bytes]) -> None:
        self._keys, self._prefixes = keys, Counter[bytes]()
        self._starts: dict[int, Counter[bytes]] = {}  # of the busy keys and prefixes, for each length of a prefix

    def add(self, place: Place) -> None:
        """Before its keys are busy."""
        for size in set(map(len, place._prefixes)) - self._starts.keys():
            self._starts[size] = Counter(it[:size] for it in chain(self._keys.elements(), self._prefixes.elements()))
        cut = {size: [it[:size] for it in chain(place.keys, place._prefixes)] for size in self._starts}
        place.may_overlap = any(it in self._starts[len(it)] for it in place._prefixes) or any(
            not self._prefixes.keys().isdisjoint(starts) for starts in cut.values()
        )
        for size, starts in cut.items():
            self._starts[size].update(starts)
        self._prefixes.update(place._prefixes)

    def remove(self, place: Place) -> None:
        _count_off(self._prefixes, place._prefixes)
        if not self._prefixes:
            self._starts.clear()
        for size, starts in self._starts.items():
            _count_off(starts, [it[:size] for it in chain(place.keys, place._prefixes)])


class KeyOrder:
    """The writes that one database has under way."""

    def __init__(self) -> None:
        self._all: dict[Place, None] = {}  # oldest first
        self._blocking: dict[Place, None] = {}  # those that are wide, or have yet to join the line
        self._busy_keys, self._busy_counters = Counter[bytes](), Counter[bytes]()
        self._busy_prefixes = _BusyPrefixes(self._busy_keys)

    @contextmanager
    def place(self, request: Request, is_wide: bool) -> Iterator[Place]:
        place, loop = Place(request, is_wide, self._busy_keys, self._busy_counters), asyncio.get_running_loop()
        self._busy_prefixes.add(place)
        self._busy_keys.update(place.keys)
        self._busy_counters.update(place.counters)
        self._all[place] = self._blocking[place] = None
        has_failed = False
        try:
            yield place
        except (Unavailable, OutcomeUnknown):
            has_failed = True
            raise
        finally:
            del self._all[place]
            self._busy_prefixes.remove(place)
            _count_off(self._busy_keys, place.keys)
            _count_off(self._busy_counters, place.counters)
            self._blocking.pop(place, None)
            for held in place.holds:
                held.failures_ahead = place.failures_ahead + 1 if has_failed else 0
            if place.holds:
                call_on(loop, self._call, place.holds)  # a task that is dropped with its loop may end in any thread

    def take_turn(self, place: Place) -> bool:
        """False if it must wait. Once it has its turn, one that is not wide must join the line with no other wait."""
        if any(map(place.meets, self._ahead_of(place))):
            return False
        self._pass(place)
        return True

    async def wait_for_turn(self, place: Place) -> None:
        place.turn = (loop := asyncio.get_running_loop()).create_future()
        place.unchecked = [*self._ahead_of(place)][::-1]
        loop.call_soon(self._call, [place])
        await place.turn
        self._pass(place)

    def _pass(self, place: Place) -> None:
        if not place.is_wide:
            del self._blocking[place]
            self._call(_taken(place.holds))

    def _call(self, places: list[Place]) -> None:
        """A whole run of them is woken at once, or a busy loop could let them in more slowly than new ones come."""
        for place in places:
            if place.turn is None or place.turn.done():
                continue
            while place.unchecked and not self._is_in_the_way(place.unchecked[-1], place):
                place.unchecked.pop()
            if place.unchecked:
                place.unchecked[-1].holds.append(place)
            else:
                place.turn.set_result(None)
                places += _taken(place.holds) if place.is_called else ()

    def _is_in_the_way(self, it: Place, place: Place) -> bool:
        return (it in self._all if place.is_wide else it in self._blocking and not it.is_called) and place.meets(it)

    def _ahead_of(self, place: Place) -> Iterator[Place]:
        return takewhile(lambda it: it is not place, self._all if place.is_wide else self._blocking)


def _count_off(busy: Counter[bytes], keys: Collection[bytes]) -> None:
    for key in keys:
        if uses := busy.pop(key, 1) - 1:
            busy[key] = uses


def _taken(places: list[Place]) -> list[Place]:
    taken, places[:] = places.copy(), ()
    return taken


class PutOff:
    """What the proposals that a round leaves out would change, by writer."""

    def __init__(self) -> None:
        self._keys = defaultdict[bytes, set[bytes]](set)
        self._with_unknown_keys: set[bytes] = set()

    def add(self, proposal: Proposal, attached: Collection[bytes] | None) -> None:
        """`attached` is None if its attachment has not been read yet."""
        if not proposal.request or proposal.request.forejudged:  # its writer sends none that meets it
            return
        if attached is None:
            self._with_unknown_keys.add(proposal.writer)
        else:
            self._keys[proposal.writer] |= _ordered_keys(proposal.request, attached)

    def stands_before(self, proposal: Proposal, attached: Collection[bytes]) -> bool:
        if proposal.request and proposal.writer in self._with_unknown_keys:
            return bool(_ordered_keys(proposal.request, attached))
        if proposal.request and (held := self._keys.get(proposal.writer)):
            return not held.isdisjoint(_ordered_keys(proposal.request, attached))
        return False
