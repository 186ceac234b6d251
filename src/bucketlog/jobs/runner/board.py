"""A runner's picture of what is waiting, running and idle, kept up from each round's changes.

It only guides: every claim carries preconditions, so a picture that is behind costs a refusal and nothing more.
"""

import heapq
import math
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import chain, islice
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.keys import Lane
from bucketlog.jobs.ledger.ledger import Capabilities
from bucketlog.jobs.ledger.track_records import TrackRecords
from bucketlog.jobs.runner.dead_slots import DeadSlots
from bucketlog.jobs.runner.delay_watch import Delay
from bucketlog.jobs.runner.hold_board import HoldBoard
from bucketlog.local.view import LocalView
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, Entry, prefix_end

LedgerChange = tuple[bytes, bytes | None, int]
Waiting = tuple[Lane, int, float]  # lane, version, since when it has been due here
Place = tuple[Lane, int]  # and the priority that it has here
Slot = tuple[bytes, float]  # capabilities as stored, since when it has been idle here

_REMEMBERED_LANES: Final = 20_000
_DESERTION_GAP_S, _DESERTION_SPELL_S = 2.0, 0.75
_MISSED_TURN_S: Final = 1.0
_AVOIDING_S: Final = 300.0  # the longest that a retry waits for another machine that is up, but busy
_BRIEF_AVOIDING_S: Final = 30.0  # for one that was there lately, or for another runner of the same machine
_FLEET_KEPT_S: Final = 1.0
_MOST_PASSED_RETRIES: Final = 1000
_DUE_AT_ONCE: Final = b"[0,"
_KIND_AT: Final = len(keys.LEDGER)
_KIND_BYTES: Final = _KIND_AT + 3
_FOLLOWED: Final = keys.IDLE, keys.RUNNING, keys.MARK, keys.CAPABILITIES, keys.HOLDS, keys.TRACKS, keys.TRIGGERS
_WAITING, _GRANT, _IDLE, _RUNNING, _MARK, _CAPABILITIES, _HOLDS, _TRACKS, _TRIGGERS = (
    prefix[:_KIND_BYTES] for prefix in (keys.WAITING, keys.GRANTS, *_FOLLOWED)
)


class Board:
    """Jobs and slots are in the order of the log. Jobs that this runner cannot do are left out."""

    def __init__(self, capabilities: Capabilities, definitions: Mapping[str, JobDefinition]) -> None:
        self._definitions = definitions  # which change only along with the capabilities
        self.passed_over: Collection[str] = ()  # ids that are not for this runner to start just now
        self.deserted_at = -math.inf  # when slots last kept leaving the line with no claim, though jobs were due
        self._desertions = -math.inf, -math.inf  # the first and last of the latest spell
        self._paused: frozenset[str] = frozenset()  # queues whose jobs are left out
        self.dead_slots = DeadSlots()
        self.change_capabilities(capabilities)
        self._clear()

    def change_capabilities(self, capabilities: Capabilities) -> None:
        """The next `catch_up` starts afresh."""
        self.capabilities = capabilities
        self.position: Position | None = None
        self._places: dict[bytes, Place | None] = {}
        for name in capabilities.jobs:  # now, rather than when the whole fleet meets them at midnight
            self._place(keys.waiting_key((name, None, None), ""))

    def _clear(self) -> None:
        self.slots: dict[bytes, Slot] = {}
        self.running: dict[bytes, bytes] = {}  # claims by key
        self.orphans: dict[str, float] = {}  # claimed jobs whose grants have closed, and since when
        self.marks: dict[bytes, Entry] = {}
        self.marks_changed = True
        self.triggers: dict[bytes, Entry] = {}
        self.holds = HoldBoard()
        self.tracks = TrackRecords()
        self.barred: dict[bytes, list[int]] = {}  # for the last `front`: the tags of those that a job is not for
        self._failed_on: dict[bytes, list[int]] = {}  # by waiting job: a machine's tag, its runner's, and so on
        self._able: dict[Lane, tuple[set[int], set[int]]] = {}  # the tags of machines and runners that are up
        self._able_at = self._now = self._bucket_time = -math.inf
        self._stored_capabilities: dict[bytes, Entry] = {}
        self._known_capabilities: dict[bytes, Capabilities] = {}
        self._levels: dict[int, dict[bytes, Waiting]] = {}  # due jobs by priority
        self._busiest_level: dict[bytes, Waiting] = {}  # the last one that was needed
        self._last_added: tuple[bytes, dict[bytes, Waiting], Waiting] = b"", {}, (("", None, None), 0, 0)
        self._delayed: dict[bytes, int] = {}
        self._due_times: list[tuple[float, int, bytes]] = []

    def due_jobs(self) -> Iterator[tuple[bytes, Waiting]]:
        due = chain.from_iterable(self._levels[level].items() for level in sorted(self._levels, reverse=True))
        return (job for job in due if keys.waiting_id(job[0]) not in self.passed_over) if self.passed_over else due

    def front(self) -> list[tuple[bytes, Waiting]]:
        """The due jobs that the slots in line can reach. Those that some slots must pass over do not count."""
        self.barred = {}
        if not self._failed_on:
            return list(islice(self.due_jobs(), len(self.slots)))
        jobs: list[tuple[bytes, Waiting]] = []
        for key, waiting in self.due_jobs():
            if len(jobs) >= len(self.slots) + min(len(self.barred), _MOST_PASSED_RETRIES):
                break
            jobs.append((key, waiting))
            if key in self._failed_on and (tags := self._avoided_by(key, waiting)):
                self.barred[key] = tags
        return jobs

    def _avoided_by(self, key: bytes, waiting: Waiting) -> list[int]:
        """A retry keeps off the machines that it failed on if another can do it, and else off those runners."""
        (lane, _, due_since), tags = waiting, self._failed_on[key]
        machines, runners, waited_s = tags[::2], tags[1::2], self._now - due_since
        able_machines, able_runners = self._able_to_do(lane)
        if waited_s < _AVOIDING_S and not able_machines.issubset(machines):
            return machines
        if waited_s >= _BRIEF_AVOIDING_S:
            return []
        lately = self.tracks.succeeded((lane[0], self.capabilities.queue_of(lane)), self._bucket_time)
        if not set(map(keys.tag_of, lately)).issubset(machines):
            return machines
        return [] if able_runners.issubset(runners) else runners

    def _able_to_do(self, lane: Lane) -> tuple[set[int], set[int]]:
        if self._now >= self._able_at + _FLEET_KEPT_S:
            self._able, self._able_at = {}, self._now
        if lane not in self._able:
            able = (slot for slot, hash in self.places() if (it := self.capabilities_of(hash)) and it.can_do(lane))
            tags = list(map(tags_of_slot, able))
            self._able[lane] = {machine for machine, _ in tags}, {runner for _, runner in tags}
        return self._able[lane]

    def places(self) -> Iterator[tuple[bytes, bytes]]:
        """The slots in line, and then one for each claim, with their capabilities as stored."""
        for slot, (hash, _) in self.slots.items():
            yield slot, hash
        for stored in self.running.values():
            claim = ledger.decode(stored, ledger.JobClaim)
            yield keys.slot_key(claim.runner, 0), ledger.encode(claim.capabilities)

    @property
    def due_count(self) -> int:
        return sum(map(len, self._levels.values()))

    @property
    def first_due_since(self) -> float:
        """Since when the job that has been due for longest has been so."""
        return min((next(iter(level.values()))[2] for level in self._levels.values() if level), default=math.inf)

    @property
    def has_work(self) -> bool:
        """Whether a job that this runner could do is due, or only waits for its time or for a straggler."""
        is_waiting = self._delayed or any(self._levels.values())
        held = chain(filter(None, self.holds.delays.values()), *self.holds.straggling.values())
        return bool(is_waiting) or any(map(self.is_open, held))

    @property
    def next_due_at(self) -> float:
        return self._due_times[0][0] if self._due_times else math.inf

    def may_have_ties(self, id: str, view: LocalView) -> bool:
        """It spares most completions a search, for which the copy would sort every recent change."""
        return self.position != view.position or keys.job_key(id) in self.holds.ties

    def lists_capabilities(self, hash: str) -> bool:
        return keys.CAPABILITIES + hash.encode() in self._stored_capabilities

    def unused_capabilities(self) -> list[tuple[bytes, int]]:
        used = [ledger.decode(hash, str) for hash, _ in self.slots.values()]
        used += [ledger.decode(claim, ledger.JobClaim).capabilities for claim in self.running.values()]
        kept = {keys.CAPABILITIES + hash.encode() for hash in used}
        return [(key, version) for key, (_, version) in self._stored_capabilities.items() if key not in kept]

    def capabilities_of(self, stored_hash: bytes) -> Capabilities | None:
        if stored_hash not in self._known_capabilities:
            hash = ledger.decode(stored_hash, str)
            if hash == self.capabilities.hash:
                self._known_capabilities[stored_hash] = self.capabilities
            elif stored := self._stored_capabilities.get(keys.CAPABILITIES + hash.encode()):
                self._known_capabilities[stored_hash] = ledger.decode(stored[0], Capabilities)
        return self._known_capabilities.get(stored_hash)

    def catch_up(self, checkout: Checkout, now: float) -> None:
        """Reach the local copy's position. Records are read only at first, and after a long gap."""
        before, self.position = self.position, None  # if damage is met halfway, the next call starts afresh
        if before and (status := checkout.local.status()) and status.position == before:
            self.position = before
            return
        frames = checkout.local.frames_after(before.round) if before else None
        if before and frames and frames[0].follows(before) and not any(frame.is_reset for frame in frames):
            attachments = checkout.local.attachments(frame for frame in frames if _attaches_to_ledger(frame))
            if attachments is not None:
                for frame in frames:
                    changes = frame.changes(attachments) if _attaches_to_ledger(frame) else frame.inline_changes()
                    rows = zip(changes.keys, changes.values, changes.versions, strict=True)
                    self._apply(sorted(rows, key=_line_order) if frame.has_attachments else rows, now)
                self.holds.settle(checkout.local.view, now)
                if self.holds.paused == self._paused:
                    self.position = frames[-1].position(before.store_id)
                    return
        self._load(checkout.local.view(), now)

    def skip_users_rounds(self, checkout: Checkout) -> bool:
        """Reach the local copy's position, if it has advanced only by rounds that leave the ledger alone."""
        before = self.position
        try:
            frames = checkout.local.frames_after(before.round) if before else None
        except (Error, OSError):  # `catch_up` will meet it too
            return False
        if not (before and frames and frames[0].follows(before)):
            return False
        if any(frame.is_reset or frame.may_change_system for frame in frames):
            return False
        self.position = frames[-1].position(before.store_id)
        return True

    def release_due(self, bucket_time: float, now: float) -> None:
        self._bucket_time, self._now = bucket_time, now
        self._levels = {priority: level for priority, level in self._levels.items() if level}
        while self.next_due_at <= bucket_time:
            _, version, key = heapq.heappop(self._due_times)
            if self._delayed.get(key) == version and (place := self._place(key)):
                self._drop_delay(key)
                self._add_due(key, place, version, now)

    def _load(self, view: LocalView, now: float) -> None:
        self._clear()
        rows = [row for prefix in _FOLLOWED for row in view.scan(prefix, prefix_end(prefix))]
        self._apply(sorted(rows, key=lambda row: row[2]), now)
        self.holds.suspect_all()
        self.holds.settle(lambda: view, now)
        if self.holds.paused != self._paused:
            self._paused, self._places = self.holds.paused, {}
        waiting = view.scan(keys.WAITING, prefix_end(keys.WAITING))
        self._apply(sorted(waiting, key=_line_order), now)
        for key, _, generation in rows:
            if key.startswith(keys.RUNNING):
                id = key.removeprefix(keys.RUNNING).decode()
                if (grant := view.get(keys.grant_key(id))) is None or grant[1] != generation:
                    self.orphans[id] = now
        self.position = view.position

    def _apply(self, changes: Iterable[LedgerChange], now: float) -> None:
        """The fleet runs this for every change of every round, so it decodes next to nothing."""
        slots, running, orphans, ties = self.slots, self.running, self.orphans, self.holds.ties
        kind_bytes, grant_bytes, claimed_in, failed_on = _KIND_BYTES, len(keys.GRANTS), 0, self._failed_on
        dead, left = self.dead_slots, (b"", 0)  # the slot that the last claim has taken out of the line so far
        for key, value, version in changes:
            kind = key[:kind_bytes]
            if kind == _WAITING:
                claimed_in = version
                if failed_on:
                    failed_on.pop(key, None)
                if value and value.count(b",") > 2:
                    failed_on[key] = list(map(int, value.split(b",")[2:-1]))
                if value is not None or self._busiest_level.pop(key, None) is None:
                    self._apply_waiting(key, value, version, now)
            elif kind == _GRANT:
                if value is None and keys.RUNNING + key[grant_bytes:] in running and key.startswith(keys.GRANTS):
                    orphans[key[grant_bytes:].decode()] = now
            elif kind == _IDLE:
                if left[1] == version:  # a claim names its own slot last
                    dead.note_passed(*left, now)
                    left = b"", 0
                if not value and version != claimed_in and self.due_count:
                    self._note_desertion(key, version, now)
                if slots.pop(key, None) and not value and version == claimed_in:
                    left = key, version
                if value:
                    slots[key] = value, now
                    dead.absent.discard(key)
            elif kind == _RUNNING:
                if value:
                    dead.claims += 1
                    running[key] = value
                else:
                    running.pop(key, None)
                if orphans:
                    orphans.pop(key.removeprefix(keys.RUNNING).decode(), None)
            elif key in ties:
                self.holds.note_job(key, value)
            elif kind == _HOLDS:
                self.holds.apply(key, value, version)
            elif kind == _TRACKS:
                self.tracks.apply(key, value)
            elif kind in (_MARK, _CAPABILITIES, _TRIGGERS):
                self.marks_changed |= kind == _MARK
                kept = (
                    self.marks if kind == _MARK else self.triggers if kind == _TRIGGERS else self._stored_capabilities
                )
                if value:
                    kept[key] = value, version
                else:
                    kept.pop(key, None)

    def _note_desertion(self, slot: bytes, commit: int, now: float) -> None:
        """One slow job, or one runner's hiccup, holds up its next for a second. Only a spell of them can starve it."""
        if slot == next(iter(self.slots), None) and now > self.first_due_since + _MISSED_TURN_S:
            self.dead_slots.note_passed(slot, commit, now)
        first, last = self._desertions
        self._desertions = first, _ = first if now - last < _DESERTION_GAP_S else now, now
        if now - first > _DESERTION_SPELL_S:
            self.deserted_at = now

    def _apply_waiting(self, key: bytes, value: bytes | None, version: int, now: float) -> None:
        start, level, waiting = self._last_added
        if value and waiting[1] == version and key.startswith(start) and value.startswith(_DUE_AT_ONCE):
            self._drop_delay(key)
            level[key] = waiting  # the jobs of one submission are mostly alike
        elif place := self._place(key):
            self._drop_delay(key)
            if place[1] in self._levels:
                self._busiest_level = self._levels[place[1]]
                self._busiest_level.pop(key, None)
            if value and value.startswith(_DUE_AT_ONCE):
                self._add_due(key, place, version, now)
            elif value:
                self._delayed[key] = version
                due_at, *began_at, _ = ledger.decode(value, list[float])  # 0.1.0 did not say when it began
                heapq.heappush(self._due_times, (due_at, version, key))
                self.holds.watch.note(key, Delay(began_at[0] if began_at else 0, due_at, now))

    def _drop_delay(self, key: bytes) -> None:
        if self._delayed.pop(key, None):
            self.holds.watch.forget(key)

    def _add_due(self, key: bytes, place: Place, version: int, now: float) -> None:
        lane, priority = place
        level = self._levels.setdefault(priority, {})
        level[key] = waiting = lane, version, now
        self._last_added = key[: key.index(0) + 1], level, waiting

    def is_open(self, lane: Lane) -> bool:
        return self.capabilities.can_do(lane) and self.capabilities.queue_of(lane) not in self._paused

    def _place(self, key: bytes) -> Place | None:
        start = key[: key.index(0)]
        if start not in self._places:
            if len(self._places) >= _REMEMBERED_LANES:
                self._places.clear()
            lane = name, _, priority = keys.parse_lane(start)
            self._places[start] = None
            if self.is_open(lane):
                self._places[start] = lane, self._definitions[name].priority if priority is None else priority
        return self._places[start]


def tags_of_slot(slot: bytes) -> tuple[int, int]:
    return keys.tags_of(keys.runner_of(slot).removeprefix(keys.IDLE).decode())


def _attaches_to_ledger(frame: Frame) -> bool:
    """A checkout on demand does not hold other attachments."""
    return frame.has_attachments and frame.may_attach_under(SYSTEM)


def _line_order(change: LedgerChange) -> tuple[int, float]:
    """Tables and attachments are sorted by key, so a waiting job states its place among those of its commit."""
    key, value, version = change
    if not key.startswith(_WAITING):
        return version, math.inf  # after the claim, if there is one, so that its slot is no deserter
    return version, int(value.rpartition(b",")[2][:-1]) if value else 0
