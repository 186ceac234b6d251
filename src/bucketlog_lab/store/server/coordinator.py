"""The first process. It commits the workers' writes in groups, and passes on control requests."""

import asyncio
import itertools
import os
import signal
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from bucketlog_lab.store.disk.bodies import remove_bodies
from bucketlog_lab.store.disk.layout import BUCKETS, Change, Entry, bodies_folder
from bucketlog_lab.store.disk.writer import Writer
from bucketlog_lab.store.faults import Fault
from bucketlog_lab.store.server.channel import Channel, Respond
from bucketlog_lab.store.server.injector import Orders
from bucketlog_lab.store.server.tallies import FAULT_SLOTS, Tallies
from bucketlog_lab.store.settings import BUCKET, EXPRESS_BUCKET, FaultChange, Settings

MAX_FAULTS = 1000


class Coordinator:
    def __init__(self, folder: Path, tallies: Tallies, settings: Settings) -> None:
        self._writer = Writer(folder)
        created = Entry("", 0, int(time.time()))
        self._writer.commit([Change(BUCKETS, [name], created, if_absent=True) for name in (BUCKET, EXPRESS_BUCKET)])
        self._bodies = bodies_folder(folder)
        self._remover = ThreadPoolExecutor(1)
        self._tallies = tallies
        self._settings = settings
        self._faults: dict[int, Fault] = {}
        self._slot_numbers = itertools.cycle(FAULT_SLOTS)
        self._workers: dict[int, Channel] = {}
        self._fronts_workers: set[Channel] = set()
        self._fronts: set[str] = set()
        self._objects_port = 0
        self._group: list[tuple[Change, Respond]] = []
        self._controls: set[asyncio.Task[None]] = set()

    async def admit_fronts(self, host: str, port: int, objects_port: int) -> None:
        """Their workers join here, and are told of the port at which ours carry out requests."""

        def admit() -> Channel:
            def on_call(name: str, argument: Any, respond: Respond) -> None:
                if name == "join":  # a stray client of the port would never answer
                    self._fronts_workers.add(channel)
                self._on_call(name, argument, respond)

            channel: Channel = Channel(on_call, lambda: self._fronts_workers.discard(channel))
            return channel

        self._objects_port = objects_port
        await asyncio.get_running_loop().create_server(admit, host, port)

    async def run(
        self, links: dict[int, socket.socket], faults: list[Fault], exit_with_stdin: bool, ready: Callable[[], None]
    ) -> None:
        loop = asyncio.get_running_loop()
        stopped: asyncio.Queue[str | None] = asyncio.Queue()
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, stopped.put_nowait, None)
        if exit_with_stdin:
            loop.add_reader(sys.stdin.fileno(), stopped.put_nowait, None)
        for pid, link in links.items():
            self._workers[pid] = Channel(self._on_call, lambda: stopped.put_nowait("a worker died, so it has stopped"))
            await self._workers[pid].connect(link)
        starting = loop.create_task(self._change_faults(FaultChange(faults, keep_others=False)))
        starting.add_done_callback(lambda task: None if task.cancelled() else ready())
        if failure := await stopped.get():
            raise OSError(failure)

    def _on_call(self, name: str, argument: Any, respond: Respond) -> None:
        loop = asyncio.get_running_loop()
        if name == "commit":
            if not self._group:
                loop.call_soon(self._commit_group)
            self._group.append((msgspec.convert(argument, Change), respond))
        elif name == "join":
            self._fronts.add(argument)
            respond((self._objects_port, self._orders()))
        else:
            task = loop.create_task(self._answer_control(argument[0], argument[1], respond))
            self._controls.add(task)
            task.add_done_callback(self._controls.discard)

    def _commit_group(self) -> None:
        """Blocks on purpose: the writes that arrive during one sync form the next group."""
        group, self._group = self._group, []
        error_codes, unused_files = self._writer.commit([change for change, _ in group])
        for (_, respond), error_code in zip(group, error_codes, strict=True):
            respond(error_code)
        if unused_files:
            self._remover.submit(remove_bodies, self._bodies, unused_files)

    async def _answer_control(self, name: str, body: bytes, respond: Respond) -> None:
        try:
            respond((200, msgspec.json.encode(await self._control(name, body))))
        except (ValueError, msgspec.DecodeError) as error:
            respond((400, str(error).encode()))
        except Exception as error:
            respond((500, repr(error).encode()))

    async def _control(self, name: str, body: bytes) -> object:
        match name:
            case "configure":
                changed = msgspec.json.decode(body, type=dict[str, Any])
                self._settings = msgspec.convert(msgspec.structs.asdict(self._settings) | changed, Settings)
                await self._send_orders()
            case "change_faults":
                await self._change_faults(msgspec.json.decode(body, type=FaultChange))
            case "fired":
                return [int(self._tallies.slot(number).fired.total()) for number in self._faults]
            case "held":
                return sum(await self._ask_workers(name))
            case "stats" | "lags" | "clients":
                client = msgspec.json.decode(body, type=str | None)
                return [row for rows in await self._ask_workers(name, client) for row in rows]
            case "release" | "reset_stats":
                await self._ask_workers(name)
            case "clock":
                return time.monotonic(), time.time() + self._settings.clock_offset_s
            case "pids":
                return [os.getpid(), *self._workers]
            case _:
                raise ValueError(f"there is no control request {name!r}")
        return None

    async def _change_faults(self, change: FaultChange) -> None:
        faults = dict(self._faults) if change.keep_others else {}
        if len(faults) + len(change.faults) > MAX_FAULTS:
            raise ValueError(f"at most {MAX_FAULTS} faults can be in force; clear some")
        for fault in change.faults:
            number = next(number for number in self._slot_numbers if number not in self._faults)
            self._tallies.slot(number).clear()
            faults[number] = fault
        self._faults = faults
        await self._send_orders()

    def _orders(self) -> Orders:
        """Each front imitates an equal part of every link."""
        parts = max(1, len(self._fronts))
        links = {site: replace(it, bytes_per_s=it.bytes_per_s / parts) for site, it in self._settings.links.items()}
        return Orders(replace(self._settings, links=links), list(self._faults.items()))

    async def _send_orders(self) -> None:
        await self._ask_workers("orders", self._orders())

    async def _ask_workers(self, name: str, argument: object = None) -> list[Any]:
        answers = []
        for asked in [worker.call(name, argument) for worker in (*self._workers.values(), *self._fronts_workers)]:
            with suppress(ConnectionError):  # a front may leave at any time
                answers.append(await asked)
        return answers
