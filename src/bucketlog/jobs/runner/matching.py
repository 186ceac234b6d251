"""Decides which job each of a runner's free slots should claim, and when, so that runners do not race.

Free slots and due jobs each form a line in the log, and the nth slot takes the nth job that it can do. Both lines
grow at the back, and a claim removes one pair, so runners that see different commits still agree.

A retry is not for the runners that it failed on, while others can do it. Their slots pass it over.

A slot may belong to a dead runner. So slots with no job stand behind those that have one, in columns: each steps
in after a delay that grows with its depth, and its claim removes the slots that let their turn pass. There may be
no such slot. So the last slots with jobs also hold back for the first ones, if those have more urgent jobs.
While dead slots are common, the first few of each column do not wait.

In a backlog, a slot may stay in line while it runs a job that it expects to be brief. If it was wrong, it holds a job
up at the very front until it leaves, and that job then falls to the next such slot. So if many leave, none stays.
"""

import math
from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import compress, islice
from operator import itemgetter
from typing import Final

from msgspec import Struct

from bucketlog.jobs.ledger.keys import Lane, runner_of
from bucketlog.jobs.runner.board import Board, Waiting, tags_of_slot

_MOST_EVICTIONS: Final = 500
_MOST_RACING: Final = 100  # slots. A larger batch of jobs finds all its dead ones in one wait
_NO_STAYING_S: Final = 30.0
_LOOKOUT_FLEET: Final = 50  # idle runners that are alike. Fewer would notice its polls in their bill.
_NO_TAGS: Final = frozenset[int]()

_Jobs = list[tuple[bytes, Waiting]]


class Offer(Struct, frozen=True):
    slot: bytes
    job: bytes  # its key in the waiting line
    version: int
    at: float  # claim no sooner
    evicts: list[bytes]


class ClaimTiming(Struct, frozen=True):
    now: float
    patience_s: float  # how long a live runner may take to see a change and act on it
    in_touch_since: float  # time without news does not count as waiting

    def turn_at(self, since: float, ahead: Iterable[bytes]) -> float:
        """However many are dead, the wait is logarithmic; and few step in before they can see the winner."""
        if depth := len({runner_of(slot) for slot in ahead}):
            return max(since, self.in_touch_since) + self.patience_s * (1 + math.log2(depth) / 3)
        return -math.inf


def offers(
    board: Board, mine: Collection[bytes], timing: ClaimTiming, priority_of: Callable[[Lane], int]
) -> tuple[list[Offer], float]:
    """What my slots in line should claim, and when to ask again if nothing changes.

    The whole fleet asks this at each change. So until some slot may have let its turn pass, it looks no further down
    the line than the jobs reach.
    """
    if not mine or not (jobs := board.front()):
        return [], math.inf
    found, ask_again_at = _offers_by_place(board, jobs, mine, timing)
    if found and priority_of(_lane(jobs[0])) > priority_of(_lane(jobs[-1])):
        standing_by = _standing_by(board, jobs, mine, timing, priority_of)
        found = [standing_by.get(offer.slot, offer) for offer in found]
    return found, ask_again_at


def _offers_by_place(
    board: Board, jobs: _Jobs, mine: Collection[bytes], timing: ClaimTiming
) -> tuple[list[Offer], float]:
    _, first_idle_since = next(iter(board.slots.values()))
    first_turn_at = max(first_idle_since, board.first_due_since, timing.in_touch_since) + timing.patience_s
    trying = min(board.dead_slots.trying(timing.now), _MOST_RACING // len(jobs))
    if timing.now >= first_turn_at:
        return _walk_line(board, jobs, mine, timing, trying), math.inf
    if trying > 1:
        return _walk_line(board, jobs, mine, timing, trying, is_early=True), first_turn_at
    front = list(islice(board.slots.values(), len(jobs)))
    hashes = set(map(itemgetter(0), front))
    if not board.barred and all(board.capabilities_of(hash) is board.capabilities for hash in hashes):
        pairs = compress(zip(board.slots, jobs, strict=False), map(mine.__contains__, board.slots))
        return [Offer(slot, key, waiting[1], -math.inf, []) for slot, (key, waiting) in pairs], first_turn_at
    return _walk_line(board, jobs, mine, timing, 1, is_early=True), first_turn_at


def paired_slots(board: Board) -> list[bytes]:
    """Those that should each be claiming a job now."""
    return list(_pairs(board, board.front()).values())


def _standing_by(
    board: Board, jobs: _Jobs, mine: Collection[bytes], timing: ClaimTiming, priority_of: Callable[[Lane], int]
) -> dict[bytes, Offer]:
    """The nth pair from the back waits for the nth from the front, so none waits for one that is waiting itself.

    None waits for a slot that has shown life by joining the line since its job fell due, as all do in a backlog.
    """
    pairs, found = sorted(_pairs(board, jobs).items()), {}
    for (urgent, first), (lesser, slot) in zip(pairs, reversed(pairs), strict=True):
        is_anothers = slot in mine and runner_of(first) != runner_of(slot)
        if (
            is_anothers
            and jobs[urgent][0] not in board.barred
            and priority_of(_lane(jobs[urgent])) > priority_of(_lane(jobs[lesser]))
        ):
            key, (_, version, due_since) = jobs[urgent]
            _, joined_at = board.slots[first]
            at = timing.turn_at(max(joined_at, due_since), [first])
            if joined_at <= due_since or at <= timing.now:
                found[slot] = Offer(slot, key, version, at, [first])
    return found


def _lane(job: tuple[bytes, Waiting]) -> Lane:
    return job[1][0]


def _pairs(board: Board, jobs: _Jobs) -> dict[int, bytes]:
    """By job, the slot whose turn it is."""
    matched: dict[int, bytes] = {}
    for slot, _, number in _assignments(board, jobs, matched):
        matched.setdefault(number, slot)
        if len(matched) == len(jobs):
            break
    return matched


def is_lookout(board: Board, mine: Collection[bytes]) -> bool:
    """Whether the next job for a large idle fleet will be mine, so that it pays to poll for it often."""
    if not mine or board.due_count or len(board.slots) < _LOOKOUT_FLEET:
        return False
    hash, _ = board.slots[next(iter(mine))]
    alike = (slot for slot, (other, _) in board.slots.items() if other == hash)
    return next(alike) in mine and len(set(map(runner_of, alike))) >= _LOOKOUT_FLEET - 1


def may_stay_in_line(board: Board, now: float) -> bool:
    """Whether a job would be waiting for a slot that went to the back of the line."""
    return board.due_count > len(board.slots) and now - board.deserted_at > _NO_STAYING_S


def _walk_line(
    board: Board, jobs: _Jobs, mine: Collection[bytes], timing: ClaimTiming, trying: int, *, is_early: bool = False
) -> list[Offer]:
    """So many slots of each column are `trying` at once."""
    wanted, spares_trying = len(mine), (trying - 1) * len(jobs)
    found: list[Offer] = []
    matched: dict[int, tuple[bytes, float]] = {}  # by job: its slot, and since when it has been that slot's turn
    spares: dict[int, list[bytes]] = {}
    for slot, idle_since, number in _assignments(board, jobs, matched):
        if len(found) == wanted or (is_early and len(matched) == len(jobs) and spares_trying <= 0):
            break
        key, (_, version, due_since) = jobs[number]
        if number not in matched:
            matched[number] = slot, max(idle_since, due_since, timing.in_touch_since)
            if slot in mine:
                found.append(Offer(slot, key, version, -math.inf, []))
            continue
        column = spares.setdefault(number, [matched[number][0]])
        if slot in mine:
            if any(other in mine for other in column):
                wanted -= 1
            else:
                at = -math.inf if len(column) < trying else timing.turn_at(matched[number][1], column)
                found.append(Offer(slot, key, version, at, column[:_MOST_EVICTIONS]))
        column.append(slot)
        spares_trying -= 1
    return found


def _assignments(board: Board, jobs: _Jobs, matched: Collection[int]) -> Iterator[tuple[bytes, float, int]]:
    """Each slot that can do one of the jobs, since when it is idle, and its job. The caller adds that to `matched`."""
    choices: dict[object, Iterator[int]] = {}
    barred = {tag for tags in board.barred.values() for tag in tags}
    for slot, (capabilities, idle_since) in board.slots.items():
        tags = frozenset(barred.intersection(tags_of_slot(slot))) if barred else _NO_TAGS
        if (kind := (capabilities, tags)) not in choices:
            choices[kind] = _choices(board, capabilities, tags, jobs, matched)
        if (number := next(choices[kind], None)) is not None:
            yield slot, idle_since, number


def _choices(board: Board, hash: bytes, tags: frozenset[int], jobs: _Jobs, matched: Collection[int]) -> Iterator[int]:
    """The jobs for successive slots that are alike: those still free, and then all of them, over and over."""
    if (capabilities := board.capabilities_of(hash)) is None:
        return
    doable = []
    for number, (key, (lane, _, _)) in enumerate(jobs):
        if capabilities.can_do(lane) and not (tags and tags.intersection(board.barred.get(key, ()))):
            doable.append(number)
            if number not in matched:
                yield number
    while doable:
        yield from doable
