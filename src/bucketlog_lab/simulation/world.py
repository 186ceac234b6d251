"""A store and its machines: each has a checkout in a real folder, a clock, and processes that can be stopped."""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Callable, Coroutine
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import Any, Self, TypeVar
from unittest import mock

from bucketlog import aio
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.environment import Clock, VirtualEnvironment
from bucketlog_lab.simulation.loop import Process, running_loop, true_time

T = TypeVar("T")

_AMPLE_BYTES = 1 << 40
_flock = fcntl.flock  # the real one, which each world replaces
_MEMORY_FOLDER = Path("/dev/shm")


class Node(Process):
    """One process. Only what it is given to `run` or `spawn`, and what that starts, stops when it does."""

    db: aio.Database  # once opened

    def __init__(self, name: str, machine: "Machine") -> None:
        super().__init__(name, machine.clock.rate)
        world = machine.world
        self.machine = machine
        self.env = VirtualEnvironment(f"{name} of {world.seed}", world.tuning, clock=machine.clock)
        self.env.name, self.env.free_bytes = name, machine.free_bytes
        self.env.cache, self.env.listening = machine.cache, machine.listening
        self.bucket = world.bucket.client(name)

    async def run(self, work: Coroutine[Any, Any, T]) -> T:
        return await self.spawn(work)

    async def init(self, **options: Any) -> None:
        await aio.init(self.bucket.url, self.machine.path, environment=self.env, bucket=self.bucket, **options)

    async def join(self, **options: Any) -> None:
        await aio.join(self.bucket.url, self.machine.path, environment=self.env, bucket=self.bucket, **options)

    async def open(self, **options: Any) -> aio.Database:
        self.db = await aio.open(self.machine.path, environment=self.env, bucket=self.bucket, **options)
        # Its finalizer refers to the loop, which refers to this node, so it would keep every file open for ever.
        self.machine.world._cleanup.callback(self.db._stop_watching)
        return self.db


class Machine:
    """One checkout and its processes. It has the hardware to itself, unless it is put `beside` another."""

    def __init__(self, name: str, world: "World", clock_rate: float = 1.0) -> None:
        self.name = name
        self.world = world
        self.path = world.folder / name
        self.path.mkdir()
        self.nodes: list[Node] = []  # every process that it has ever run
        self._boots = 0
        self._frozen_at: float | None = None
        self.free_bytes = _AMPLE_BYTES
        self.sets_aside = False
        self.clock = self._boot(clock_rate)
        self.neighbours = [self]  # they have one clock and one cache, and freeze and reboot together
        self.cache: Path | None = None
        self.listening: dict[tuple[str, str], Callable[[], object]] = {}

    def with_cache(self) -> Self:
        self.cache = self.cache or self.world.folder / f"cache of {self.name}"
        return self

    def beside(self, other: "Machine") -> Self:
        """Before it has run any process."""
        self.cache, self.listening, self.clock = other.with_cache().cache, other.listening, other.clock
        self.neighbours, self._frozen_at = other.neighbours, other._frozen_at
        self.neighbours.append(self)
        return self

    @property
    def all_nodes(self) -> list[Node]:
        return [node for machine in self.neighbours for node in machine.nodes]

    def new_node(self) -> Node:
        """The first has the machine's name, and so has its client of the bucket; later ones are "name.2" and so on."""
        self.nodes.append(node := Node(f"{self.name}.{len(self.nodes) + 1}" if self.nodes else self.name, self))
        return node

    def set_free_bytes(self, free_bytes: int | None) -> None:
        self.free_bytes = _AMPLE_BYTES if free_bytes is None else free_bytes
        for node in self.nodes:
            node.env.free_bytes = self.free_bytes

    @property
    def is_frozen(self) -> bool:
        return self._frozen_at is not None

    def freeze(self) -> None:
        """As when a virtual machine is paused: its clock stops too."""
        for machine in self.neighbours:
            machine._frozen_at = true_time()
        self.clock.stop()
        for node in self.all_nodes:
            node.pause()

    def thaw(self) -> None:
        if self._frozen_at is not None:
            lost_s = true_time() - self._frozen_at
            for machine in self.neighbours:
                machine._frozen_at = None
            self.clock.start()
            for node in self.all_nodes:
                node.resume(lost_s)

    def reboot(self) -> None:
        for node in self.all_nodes:
            node.crash()
        clock = self._boot(self.clock.rate)
        for machine in self.neighbours:
            machine.clock, machine._frozen_at = clock, None

    def clone(self, name: str, clock_rate: float = 1.0) -> "Machine":
        """A new machine with a copy of this one's disk as it is now."""
        twin = self.world.machine(name, clock_rate)
        shutil.copytree(self.path, twin.path, dirs_exist_ok=True)
        return twin

    def _boot(self, rate: float) -> Clock:
        self._boots += 1
        boot_id = f"boot {self._boots} of {self.name}"
        return Clock(boot_id, uptime_s=Random(f"{boot_id} {self.world.seed}").uniform(10, 2000), rate=rate)


class World:
    """Use it in a `with` block, outside or inside `run`."""

    def __init__(self, seed: int = 0, tuning: Tuning | None = None, bucket: VirtualBucket | None = None) -> None:
        self.seed = seed
        self.tuning = tuning
        self.bucket = bucket or VirtualBucket(seed)
        self.machines: dict[str, Machine] = {}
        self._cleanup = ExitStack()
        self._lockers: dict[int, Process] = {}  # by file descriptor
        self.on_disk_write: Callable[[], None] | None = None  # called between the steps of a write to a checkout

    def __enter__(self) -> Self:
        parent = _MEMORY_FOLDER if _MEMORY_FOLDER.is_dir() else None
        folder = tempfile.TemporaryDirectory(prefix="bucketlog-world-", dir=parent, ignore_cleanup_errors=True)
        self.folder = Path(self._cleanup.enter_context(folder))
        self._cleanup.enter_context(mock.patch.object(fcntl, "flock", self._lock_until_crash))
        self._cleanup.enter_context(mock.patch.object(os, "fsync", self._in_place_of_fsync))
        with suppress(RuntimeError):  # in order of entry, so that an inner world's patches are undone first
            running_loop().after_close.append(self._cleanup.close)
        return self

    def __exit__(self, *_: object) -> None:
        try:
            running_loop()  # the tasks that it has left still need their folders
        except RuntimeError:
            self._cleanup.close()

    def machine(self, name: str, clock_rate: float = 1.0) -> Machine:
        if name not in self.machines:
            self.machines[name] = Machine(name, self, clock_rate)
        return self.machines[name]

    async def start(self, name: str, **open_options: Any) -> Node:
        """A new process with that machine's checkout open, after creating the store or joining it if need be."""
        node = self.machine(name).new_node()
        if not any(node.machine.path.iterdir()):
            await node.run(node.join() if self.bucket.objects else node.init())
        await node.run(node.open(**open_options))
        return node

    def _in_place_of_fsync(self, descriptor: int) -> None:
        if self.on_disk_write is not None:
            self.on_disk_write()

    def _lock_until_crash(self, descriptor: int, operation: int) -> None:
        _flock(descriptor, operation)
        with suppress(RuntimeError):
            self._lockers[descriptor] = process = running_loop().current
            process.on_crash.append(partial(self._unlock, descriptor, process))

    def _unlock(self, descriptor: int, process: Process) -> None:
        if self._lockers[descriptor] is process:
            with suppress(OSError):
                _flock(descriptor, fcntl.LOCK_UN)
