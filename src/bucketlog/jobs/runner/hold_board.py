"""What a runner knows of the holds: which are ready to be undone, and what operators have asked for."""

import math
from collections.abc import Callable
from typing import TypeVar

from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.holds import HoldsEdit, decode_limit
from bucketlog.jobs.ledger.stragglers import is_marked
from bucketlog.jobs.runner.delay_watch import Delay, DelayWatch
from bucketlog.local.view import LocalView
from bucketlog.protocol.records import Entry

K = TypeVar("K")


class HoldBoard:
    """It follows the changes, as `Board` does. Usually a job's end undoes its ties too, and then nothing is read."""

    def __init__(self) -> None:
        self.ties: dict[bytes, set[bytes]] = {}  # by the key of the job that they wait for
        self.ended: dict[bytes, float] = {}  # jobs whose ties can be undone, and since when
        self.straggling: dict[bytes, set[keys.Lane]] = {}  # ended jobs whose code runs on, with what waits for that
        self.open_gates: dict[str, float] = {}  # with room and a line, and since when
        self.delays: dict[bytes, keys.Lane | None] = {}  # None if its job is gone, or a rewind has cancelled it
        self.next_due_at = math.inf  # of those
        self.watch = DelayWatch()  # over those, and the delays of jobs that wait for a runner
        self.orders: dict[bytes, Entry] = {}  # pauses, drains and the roll call
        self.paused: frozenset[str] = frozenset()
        self._lines: dict[str, set[bytes]] = {}
        self._permits: dict[str, int] = {}
        self._limits: dict[str, int] = {}
        self._suspects: dict[bytes, None] = {}
        self._changed_gates: dict[str, None] = {}

    def note_job(self, key: bytes, value: bytes | None) -> None:
        """A change to the record of a job that has ties. A pending job's has no `state`."""
        if value is None or b'"state":' in value or key in self.ended or key in self.straggling:
            self._suspects[key] = None

    def apply(self, key: bytes, value: bytes | None, version: int) -> None:
        if key.startswith(keys.TIES):
            job_key = keys.JOB + key[len(keys.TIES) : key.index(0)]
            if not _keep(self.ties, job_key, key, value):
                self.ended.pop(job_key, None)
                self.straggling.pop(job_key, None)
            elif job_key in self.straggling or (value and not key.endswith(b"\0")):
                self._suspects[job_key] = None
        elif key.startswith(keys.LINES):
            _keep(self._lines, gate := key[len(keys.LINES) : key.index(0)].decode(), key, value)
            self._changed_gates[gate] = None
        elif key.startswith(keys.PERMITS):
            self._permits[gate := key.removeprefix(keys.PERMITS).decode()] = ledger.decode(value or b"0", int)
            self._changed_gates[gate] = None
        elif key.startswith(keys.LIMITS):
            self._limits.pop(name := key.removeprefix(keys.LIMITS).decode(), None)
            self._limits |= {name: limit.most} if value and (limit := decode_limit((value, version))) else {}
            self._changed_gates |= dict.fromkeys(self._lines)
        elif key.startswith(keys.DELAYS):
            self.delays.pop(key, None)
            self.watch.forget(key)
            self.delays |= {key: None} if value else {}
            self.next_due_at = -math.inf
        elif key.startswith(keys.ORDERS):
            self.orders.pop(key, None)
            self.orders |= {key: (value, version)} if value else {}
            if key.startswith(keys.PAUSES):
                queue = key.removeprefix(keys.PAUSES).decode()
                self.paused = self.paused | {queue} if value else self.paused - {queue}

    def suspect_all(self) -> None:
        self._suspects = dict.fromkeys(self.ties)

    def settle(self, read: Callable[[], LocalView], now: float) -> None:
        """Call it after a run of changes. `read` gives the records, which may be ahead of those."""
        for key in [*self.ended, *self.straggling]:
            is_straggling = key in self.straggling
            if is_marked(read(), _id_of(key)) != is_straggling or (is_straggling and self._changed_gates):
                self._suspects[key] = None
        if suspects := list(filter(self.ties.__contains__, self._suspects)):
            ledger.fetch_together(read(), map(_id_of, suspects))
        for key in suspects:
            self._note_straggler(view := read(), key)
            if HoldsEdit(view, 0).has_ties_to_undo(_id_of(key)):
                self.ended.setdefault(key, now)
            else:
                self.ended.pop(key, None)
        for gate in self._changed_gates:
            if gate in self._lines and self._permits.get(gate, 0) < self._limits.get(keys.name_of(gate), math.inf):
                self.open_gates.setdefault(gate, now)
            else:
                self.open_gates.pop(gate, None)
            if not self._permits.get(gate):
                self._permits.pop(gate, None)
        if self.next_due_at == -math.inf:
            if unread := [key for key, lane in self.delays.items() if lane is None]:
                ledger.fetch_together(read(), map(keys.waiting_id, unread))
            for key in unread:
                if (entry := ledger.load(read(), keys.waiting_id(key))) and entry.stored.state == "pending":
                    self.delays[key] = entry.stored.lane
                    if entry.stored.due_at == (due_at := keys.due_at_of(key)):
                        self.watch.note(key, Delay(entry.stored.delay_began_at, due_at, now))
            self.next_due_at = keys.due_at_of(min(self.delays)) if self.delays else math.inf
        self._suspects, self._changed_gates = {}, {}

    def _note_straggler(self, view: LocalView, key: bytes) -> None:
        self.straggling.pop(key, None)
        if is_marked(view, id := _id_of(key)):
            permit = view.get(keys.permit_key(id))
            line = self._lines.get(ledger.decode(permit[0], str)) if permit else None
            waiting = map(keys.waiting_id, [*self.ties[key], *([min(line)] if line else [])])
            self.straggling[key] = {entry.stored.lane for entry in ledger.load_all(view, filter(None, waiting))}


def _id_of(job_key: bytes) -> str:
    return job_key.removeprefix(keys.JOB).decode()


def _keep(groups: dict[K, set[bytes]], group: K, key: bytes, value: bytes | None) -> bool:
    """Add or remove the key. False if its group is left empty."""
    members = groups.setdefault(group, set())
    if value:
        members.add(key)
    else:
        members.discard(key)
    if not members:
        del groups[group]
    return bool(members)
