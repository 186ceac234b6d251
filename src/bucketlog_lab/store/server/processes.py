"""Starts the processes of a store, or of a front, and ends them."""

import asyncio
import os
import secrets
import signal
import socket
import traceback
from collections.abc import Callable, Coroutine, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from bucketlog_lab.machine import allow_many_files
from bucketlog_lab.store.disk.writer import claim_folder
from bucketlog_lab.store.faults import Fault
from bucketlog_lab.store.server.coordinator import Coordinator
from bucketlog_lab.store.server.injector import Injector
from bucketlog_lab.store.server.ports import endpoint_of, listening_socket, reserved_port
from bucketlog_lab.store.server.tallies import Tallies
from bucketlog_lab.store.server.worker import Worker
from bucketlog_lab.store.settings import Settings


class Listening(NamedTuple):
    host: str
    port: int
    workers: int
    announce: Callable[[str], None]  # is given the endpoint, once it answers


def serve(
    on: Listening, folder: Path, settings: Settings, faults: list[Fault], exit_with_stdin: bool, fronts_port: int | None
) -> None:
    """Serve until SIGINT or SIGTERM. Nothing needs saving at the end, so being killed is just as good."""
    allow_many_files()
    with claim_folder(folder), ExitStack() as children:
        port, tallies = children.enter_context(reserved_port(on.host, on.port)), Tallies(on.workers)
        objects_port = children.enter_context(reserved_port(on.host, 0)) if fronts_port else None
        links: dict[int, socket.socket] = {}
        for index in range(on.workers):
            link, workers_link = socket.socketpair()
            with workers_link, listening_socket(on.host, port) as listener, ExitStack() as opened:
                fronts = opened.enter_context(listening_socket(on.host, objects_port)) if objects_port else None
                life = Worker(Injector(tallies, index)).run(folder, workers_link, listener, fronts)
                links[children.enter_context(_forked(life, [link, *links.values()]))] = link
        coordinator = Coordinator(folder, tallies, settings)

        async def coordinate() -> None:
            if fronts_port and objects_port:
                await coordinator.admit_fronts(on.host, fronts_port, objects_port)
            await coordinator.run(links, faults, exit_with_stdin, lambda: on.announce(endpoint_of(on.host, port)))

        asyncio.run(coordinate())


def serve_front(on: Listening, store_host: str, fronts_port: int) -> None:
    """Serve until SIGINT or SIGTERM, or until the store stops."""
    allow_many_files()
    name, tallies = secrets.token_hex(), Tallies(on.workers)
    endings = signal.SIGINT, signal.SIGTERM, signal.SIGCHLD
    signal.pthread_sigmask(signal.SIG_BLOCK, endings)
    with reserved_port(on.host, on.port) as port, ExitStack() as children:
        for index in range(on.workers):
            link = socket.create_connection((store_host, fronts_port))
            with link, listening_socket(on.host, port) as listener:
                life = Worker(Injector(tallies, index)).run_in_front(name, link, listener)
                children.enter_context(_forked(life, []))
        on.announce(endpoint_of(on.host, port))
        if signal.sigwait(endings) == signal.SIGCHLD:
            raise OSError("a worker died or lost the store, so the front has stopped")


@contextmanager
def _forked(life: Coroutine[Any, Any, None], unwanted: list[socket.socket]) -> Iterator[int]:
    if (pid := os.fork()) == 0:
        # A signal to the whole group is the first process's to act on.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        try:
            for inherited in unwanted:
                inherited.close()
            asyncio.run(life)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(1)
    life.close()
    try:
        yield pid
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
