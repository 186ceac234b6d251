"""Takes the `head_start`'s connections through TLS on a thread, while the command imports the rest. It asks nothing."""

import asyncio
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from typing import Any

from bucketlog.bucket.http.head_start import Server, head_start
from bucketlog.bucket.http.host import Host, ca_folder_for, tls_context
from bucketlog.tasks import retrieve_failure

_USABLE_S = 3.0  # a server closes a connection that says nothing
_LOOK_S = 0.005

_Handshake = asyncio.Task[tuple[asyncio.Transport, str]]  # with the peer's address
_waiting: dict[tuple[Server, str | None, asyncio.AbstractEventLoop], list[_Handshake]] = {}
_began_at = time.monotonic()


@cache
def command_loop() -> asyncio.AbstractEventLoop:
    asyncio.set_event_loop(loop := asyncio.new_event_loop())
    return loop


@contextmanager
def shaking_hands(connections: int) -> Iterator[None]:
    """The `command_loop` runs elsewhere during the block. Whoever runs it next finishes what it has begun."""
    with ExitStack() as afterwards:
        with suppress(OSError, RuntimeError):  # short of files or threads, which the command will report
            if server := head_start.server:
                loop, ca_folder = command_loop(), ca_folder_for(server[2])
                begun = [loop.create_task(_shake(server, ca_folder)) for _ in range(connections)]
                for handshake in begun:
                    handshake.add_done_callback(retrieve_failure)
                _waiting[server, ca_folder, loop] = begun
                (thread := threading.Thread(target=loop.run_forever, name="bucketlog handshakes")).start()
                afterwards.callback(thread.join)
                afterwards.callback(loop.call_soon_threadsafe, loop.stop)
        yield


def take_handshake(server: Server, ca_folder: str | None) -> _Handshake | None:
    """Only one that was made with just these settings, for this event loop."""
    waiting = _waiting.get((server, ca_folder, asyncio.get_running_loop()))
    return waiting.pop(0) if waiting and time.monotonic() - _began_at < _USABLE_S else None


async def _shake(server: Server, ca_folder: str | None) -> tuple[asyncio.Transport, str]:
    name, port, ca_bundle = server
    context, loop = tls_context(ca_bundle, ca_folder), asyncio.get_running_loop()
    while head_start.is_dialling:
        await asyncio.sleep(_LOOK_S)
    sock, ip = await Host(name, port).connect(head_start.sockets.pop(0) if head_start.sockets else None)
    security: dict[str, Any] = {"ssl": context, "server_hostname": name.encode()}  # text would load the IDNA tables
    return (await loop.create_connection(asyncio.Protocol, sock=sock, **security))[0], ip
