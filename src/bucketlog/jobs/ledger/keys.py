"""Where the ledger lives. Every runner applies every change, so only a job's own record is ever large."""

from typing import Final
from zlib import crc32

from bucketlog.leases.grants import JOB_LEASES, STRAGGLER_LEASES, lease_key
from bucketlog.protocol.records import SYSTEM

LEDGER: Final = SYSTEM + b"jobs/"
JOB: Final = LEDGER + b"id/"  # + id: its arguments and ended attempts
WAITING: Final = LEDGER + b"wait/"  # + lane, NUL, id: a pending job
RUNNING: Final = LEDGER + b"run/"  # + id: written with the grant, so its version is the generation
IDLE: Final = LEDGER + b"idle/"  # + slot: a place in the line of free runners
CAPABILITIES: Final = LEDGER + b"skills/"  # + hash: what the runners with that hash can do
MARK: Final = LEDGER + b"mark/"  # + name: the time up to which its slots have been submitted
PRUNED: Final = MARK  # no job has the empty name
TRACKS: Final = LEDGER + b"track/"  # + name and queue, NUL, machine: its failures; or nothing after NUL, for successes
TRIGGERS: Final = LEDGER + b"trigger/"  # + name: its terms and its cursor

HOLDS: Final = LEDGER + b"hold/"  # all that keeps jobs from running
TIES: Final = HOLDS + b"tie/"  # + id, NUL, a job that waits for it; or nothing after NUL, for its own permit
UNMET: Final = HOLDS + b"unmet/"  # + id: how many jobs it still waits for
LIMITS: Final = HOLDS + b"limit/"  # + name
PERMITS: Final = HOLDS + b"permits/"  # + gate, which is a name and a group: how many are out
LINES: Final = HOLDS + b"line/"  # + gate, NUL, order, NUL, id: a job that waits for a permit
DELAYS: Final = HOLDS + b"delay/"  # + time, NUL, id: a job that will join a line
GROUPS: Final = HOLDS + b"group/"  # + group, NUL, id: a job of it that can still run
ORDERS: Final = HOLDS + b"order/"  # to the runners
PAUSES: Final = ORDERS + b"pause/"  # + queue
DRAINS: Final = ORDERS + b"drain/"  # + runner
HALTS: Final = ORDERS + b"halt/"  # + machine, which is paused
RELOADS: Final = ORDERS + b"reload/"  # + runner or machine; or nothing, for all
ROLL_CALL: Final = ORDERS + b"roll-call"

GRANTS: Final = lease_key(JOB_LEASES)
STRAGGLERS: Final = lease_key(STRAGGLER_LEASES)  # + id: the code of an attempt that has ended runs on

Lane = tuple[str, str | None, int | None]  # name, queue and priority, as submitted


def waiting_key(lane: Lane, id: str) -> bytes:
    name, queue, priority = lane
    return WAITING + f"{name}\x01{queue or ''}\x01{'' if priority is None else priority}\x00{id}".encode()


def parse_lane(start_of_key: bytes) -> Lane:
    name, queue, priority = start_of_key.removeprefix(WAITING).decode().split("\x01")
    return name, queue or None, int(priority) if priority else None


def waiting_id(key: bytes) -> str:
    return key.rpartition(b"\x00")[2].decode()


def job_key(id: str) -> bytes:
    return JOB + id.encode()


def running_key(id: str) -> bytes:
    return RUNNING + id.encode()


def grant_key(id: str) -> bytes:
    return GRANTS + id.encode()


def straggler_key(id: str) -> bytes:
    return STRAGGLERS + id.encode()


def slot_key(runner: str, number: int) -> bytes:
    return IDLE + f"{runner}/{number}".encode()


def runner_of(slot: bytes) -> bytes:
    return slot.rpartition(b"/")[0]


def machine_of(runner: str) -> str:
    """The author that it runs as, which a restart keeps."""
    return runner.rpartition("/")[0]


def tags_of(runner: str) -> tuple[int, int]:
    """Brief stand-ins for its machine's name and its own."""
    return tag_of(machine_of(runner)), tag_of(runner)


def tag_of(name: str) -> int:
    return crc32(name.encode()) >> 8


def track_key(work: tuple[str, str], machine: str) -> bytes:
    return TRACKS + f"{work[0]}\x01{work[1]}\x00{machine}".encode()


def parse_track(key: bytes) -> tuple[tuple[str, str], str]:
    work, _, machine = key.removeprefix(TRACKS).decode().partition("\x00")
    name, _, queue = work.partition("\x01")
    return (name, queue), machine


def tie_key(id: str, dependent: str) -> bytes:
    return TIES + f"{id}\x00{dependent}".encode()


def permit_key(id: str) -> bytes:
    return tie_key(id, "")


def unmet_key(id: str) -> bytes:
    return UNMET + id.encode()


def member_key(group: str, id: str) -> bytes:
    return GROUPS + f"{group}\x00{id}".encode()


def limit_key(name: str) -> bytes:
    return LIMITS + name.encode()


def permits_key(gate: str) -> bytes:
    return PERMITS + gate.encode()


def name_of(gate: str) -> str:
    return gate.partition("\x01")[0]


def lines_of(name: str) -> bytes:
    return LINES + name.encode() + b"\x01"


def line_of(gate: str) -> bytes:
    return LINES + gate.encode() + b"\x00"


def line_key(gate: str, rank: int, commit: int, sequence: int, id: str) -> bytes:
    return line_of(gate) + f"{rank:07d}{commit:015d}{sequence:07d}\x00{id}".encode()


def delay_key(due_at: float, id: str) -> bytes:
    return DELAYS + f"{due_at:016.3f}\x00{id}".encode()


def due_at_of(delay: bytes) -> float:
    return float(delay[len(DELAYS) : delay.index(0)])


def pause_key(queue: str) -> bytes:
    return PAUSES + queue.encode()


def halt_key(machine: str) -> bytes:
    return HALTS + machine.encode()


def reload_key(name: str) -> bytes:
    return RELOADS + name.encode()


def drain_key(runner: str) -> bytes:
    return DRAINS + runner.encode()
