"""The file in memory through which a runner and its renewer speak.

Each record has one writer, and states how things are now. So neither side ever waits for the other, a runner that has
been held up for hours reads its leases' present deadlines, and a new renewer finds all that the last one was told.
"""

import io
import os
import pickle
import struct
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Final, Generic, TypeVar

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from bucketlog.bucket.client import BucketHandle
from bucketlog.environment import Environment, Moment
from bucketlog.leases.deadline import Timing
from bucketlog.leases.heartbeat import Exclusions
from bucketlog.operating_system import require_python

T = TypeVar("T")

_PREFIX: Final = struct.Struct("<IQ")  # a record's length and checksum
_FIRST_READ_BYTES: Final = 1024
_READS: Final = 3
# The very package that this process runs, wherever it was found. msgspec is smaller without `typing_extensions`.
_RUN_MAIN: Final = """
import importlib, sys
module, home, path, *arguments = sys.argv[1:]
sys.modules.setdefault("typing_extensions", None)
sys.path.insert(0, home)
import bucketlog
sys.path[:] = dict.fromkeys(sys.path[1:] + path.split(":"))
importlib.import_module(module).main(*arguments)
"""


class Place(Struct, frozen=True):
    """Where one of the runner's checkouts finds its store, with the settings and keys that it uses there."""

    store_id: bytes
    pickled: bytes

    @classmethod
    def of(cls, store_id: bytes, bucket: BucketHandle) -> "Place":
        _Pickler(file := io.BytesIO()).dump(bucket.twin())
        return cls(store_id, file.getvalue())

    def bucket(self) -> BucketHandle:
        bucket: BucketHandle = _Unpickler(io.BytesIO(self.pickled)).load()
        return bucket


class _Pickler(pickle.Pickler):
    def persistent_id(self, value: object) -> bool | None:
        return isinstance(value, Environment) or None


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, _: object) -> Environment:
        return Environment()


class Order(Struct, frozen=True, tag=True, array_like=True):
    """A heartbeat to renew, as the runner knows it."""

    place: int
    key: str
    timing: Timing
    began_at: Moment
    renewed_at: Moment
    seen_open_at: Moment
    generation: int  # of its newest grant; 0 while all are pending
    lineage: bytes
    etag: str  # after the runner's own renewals
    exclusions: Exclusions
    closed: list[str]  # those of the report's exclusions whose grants are closed
    lead_s: float = 0.0  # by which each renewal comes early


class StandIn(Struct, frozen=True, array_like=True):
    """A program that does for one job what its blocked runner cannot."""

    module: str  # whose `main` is given the file's descriptor, the place, the runner's process and the argument
    place: int
    argument: str


class Alarm(Struct, frozen=True, tag=True, array_like=True):
    """A stand-in to start if the runner is blocked when a job's timeout has passed."""

    id: int
    heartbeat: str  # of the job's lease
    due_at: float  # an uptime
    stand_in: StandIn


class Command(Struct, frozen=True, tag=True, array_like=True):
    """The lease of a job that has a keeper. If the runner hangs, it is given up, since the job cannot outlast it.

    But if the job has ended by then, the stand-in saves that.
    """

    heartbeat: str
    token: str
    exit_file: bytes
    stand_in: StandIn


Posted = Order | Alarm | Command


class Report(Struct, frozen=True, array_like=True):
    """A heartbeat as the renewer knows it. Its times were confirmed before the deadline that stood until then."""

    key: str
    renewed_at: Moment
    seen_open_at: Moment
    has_written: bool
    ended_by: str | None
    renewed_until: Moment = Moment(0.0, 0.0)  # unlike the rest, by renewals after a lapse too
    exclusions: Exclusions = {}  # that it found in the bucket. Its times do not hold for those leases.


class Pulse(Struct, frozen=True):
    """The runner's sign of life. It keeps changing while an alarm or a command is posted, unless the GIL is kept."""

    count: int
    loop_ran_at: float
    blamed: int | None  # the alarm of the job that has blocked the runner's event loop for a TTL


class Torn(OSError):
    """The record is being written."""


class Records(Generic[T]):
    """A run of records of one type."""

    def __init__(self, file: "SharedFile", kind: Any, start: int, most_bytes: int, step: int = 0) -> None:
        self._file, self._start, self._most_bytes, self._step = file, start, most_bytes, step
        self._decode = msgspec.msgpack.Decoder(kind | None).decode

    def write(self, record: T | None, slot: int = 0) -> None:
        body = msgspec.msgpack.encode(record)
        if len(data := _PREFIX.pack(len(body), xxh3_64_intdigest(body)) + body) > self._most_bytes:
            raise OSError(f"a record of {len(data)} bytes is too long")
        with self._file.lock:
            if os.pwrite(self._file.descriptor, data, self._start + slot * self._step) < len(data):
                raise OSError("a record was cut short")

    def read(self, slot: int = 0) -> T | None:
        size = _FIRST_READ_BYTES
        for _ in range(_READS):
            with self._file.lock:
                data = os.pread(self._file.descriptor, size, self._start + slot * self._step)
            length, checksum = _PREFIX.unpack_from(data.ljust(_PREFIX.size, b"\0"))
            if not checksum:
                return None
            size = min(_PREFIX.size + length, self._most_bytes)
            if xxh3_64_intdigest(body := data[_PREFIX.size : size]) == checksum:
                record: T | None = self._decode(body)
                return record
        raise Torn


class SharedFile:
    """Safe from any thread. Once it is closed, every use raises `OSError`."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.lock = threading.RLock()  # or a descriptor could be used just as its number is given to another file
        slots_at, slot_bytes, report_bytes = 1 << 23, 1 << 20, 1 << 19  # pages that are never written take no room
        # The runner's:
        self.slots_used = Records[int](self, int, 0, 64)
        self.pulse = Records[Pulse](self, Pulse, 64, 64)
        self.places = Records[dict[int, Place]](self, dict[int, Place], 1 << 16, slots_at - (1 << 16))
        self.orders = Records[Posted](self, Posted, slots_at, slot_bytes - report_bytes, slot_bytes)
        # The renewer's:
        self.reached = Records[list[int]](self, list[int], 128, (1 << 16) - 128)  # the places that have answered it
        self.reports = Records[Report](self, Report, slots_at + slot_bytes - report_bytes, report_bytes, slot_bytes)

    def all_orders(self) -> Iterator[tuple[int, Posted | None]]:
        for slot in range(self.slots_used.read() or 0):
            yield slot, self.orders.read(slot)

    def close(self) -> None:
        with self.lock:
            if self.descriptor >= 0:
                os.close(self.descriptor)
            self.descriptor = -1


def command_for(module: str, *arguments: object) -> list[str]:
    """The command line that calls that module's `main` in a new interpreter."""
    path = ":".join(folder for folder in sys.path if folder and isinstance(folder, str))
    return [
        require_python(),
        "-Xno_debug_ranges",
        "-Pc",
        _RUN_MAIN,
        module,
        str(Path(__file__).parents[3]),
        path,
        *map(str, arguments),
    ]
