"""Forks a member for each request, having imported its module as a user's program would at its top.

It has no thread and has made no request. The event loop, the collector and lazy imports are left as users have them.
Members share its process group, which it ends when the harness closes its socket or is killed.
"""

import asyncio
import contextlib
import os
import pkgutil
import signal
import socket
import sys
import traceback
from typing import NoReturn

from msgspec import msgpack

from bucketlog_lab.fleet.link import Launch, Link, Message, frame

MAX_LAUNCH_BYTES = 1 << 16


def serve(harness: socket.socket) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # the kernel reaps members
    while True:
        request, descriptors, _, _ = socket.recv_fds(harness, MAX_LAUNCH_BYTES, 1)
        if not request:
            return
        launch = msgpack.decode(request, type=Launch)
        for name in launch.function, *launch.preload:
            pkgutil.resolve_name(name)  # imported here, so that members share it
        with socket.socket(fileno=descriptors[0]) as connection:
            connection.set_inheritable(False)
            if (pid := os.fork()) == 0:
                harness.close()
                be_member(launch, connection)
        harness.send(pid.to_bytes(4))


def be_member(launch: Launch, connection: socket.socket) -> NoReturn:
    try:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        os.environ.update(launch.environ)
        link = Link(connection)
        link.send(asyncio.run(pkgutil.resolve_name(launch.function)(link, launch.argument)))
    except BaseException:
        with contextlib.suppress(OSError):
            connection.sendall(frame(Message(traceback=traceback.format_exc())))
    finally:
        os._exit(0)


def main() -> None:
    with socket.socket(fileno=int(sys.argv[1])) as harness:
        try:
            serve(harness)
        except ConnectionError:
            pass
        except BaseException:
            traceback.print_exc()
        os.killpg(os.getpid(), signal.SIGKILL)  # by the leader's id, so never a group that someone else leads


if __name__ == "__main__":
    main()
