"""Where the ledger lives. Every runner applies every change, so only a job's own record is ever large."""

from typing import Final

from bucketlog.leases.grants import JOB_LEASES, lease_key
from bucketlog.protocol.records import SYSTEM

LEDGER: Final = SYSTEM + b"jobs/"
JOB: Final = LEDGER + b"id/"  # + id: its arguments and ended attempts
WAITING: Final = LEDGER + b"wait/"  # + lane, NUL, id: a pending job
RUNNING: Final = LEDGER + b"run/"  # + id: written with the grant, so its version is the generation
IDLE: Final = LEDGER + b"idle/"  # + slot: a place in the line of free runners
CAPABILITIES: Final = LEDGER + b"skills/"  # + hash: what the runners with that hash can do
MARK: Final = LEDGER + b"mark/"  # + name: the time up to which its slots have been submitted
PRUNED: Final = MARK  # no job has the empty name

GRANTS: Final = lease_key(JOB_LEASES)

Lane = tuple[str, str | None, int | None]  # name, queue and priority, as submitted


def waiting_key(lane: Lane, id: str) -> bytes:
    name, queue, priority = lane
    return WAITING + f"{name}\x01{queue or ''}\x01{'' if priority is None else priority}\x00{id}".encode()


def parse_lane(start_of_key: bytes) -> Lane:
    name, queue, priority = start_of_key.removeprefix(WAITING).decode().split("\x01")
    return name, queue or None, int(priority) if priority else None


def waiting_id(key: bytes) -> str:
    return key.partition(b"\x00")[2].decode()


def job_key(id: str) -> bytes:
    return JOB + id.encode()


def running_key(id: str) -> bytes:
    return RUNNING + id.encode()


def grant_key(id: str) -> bytes:
    return GRANTS + id.encode()


def slot_key(runner: str, number: int) -> bytes:
    return IDLE + f"{runner}/{number}".encode()


def runner_of(slot: bytes) -> bytes:
    return slot.rpartition(b"/")[0]
