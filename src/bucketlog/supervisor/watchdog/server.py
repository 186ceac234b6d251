"""The watchdog hands each command to an idle keeper, or forks one, which is far cheaper than a new Python."""

import os
import signal
import socket
from contextlib import suppress

from .family import take_watchdog_name
from .keeper import Keeper
from .messages import FOREGROUND
from .sentinel import Sentinel

_MOST_DESCRIPTORS = 253
_MOST_REUSED = 32


def serve(clock: int) -> None:
    """A command arrives on standard input as one byte, with its holder's socket, its marker and its streams."""
    # A service manager signals every process at once, and the holder may want to drain.
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
        if signal.getsignal(number) is not signal.SIG_IGN:
            signal.signal(number, lambda *_: None)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # keepers leave no zombies
    take_watchdog_name()
    requests, keepers = socket.socket(fileno=0), dict[socket.socket, int]()
    while (request := _receive(requests))[1]:
        is_foreground, descriptors = request[0] == FOREGROUND, request[1]
        with suppress(OSError):  # the holder then sees its socket close
            requests.send(b"\n")
            if is_foreground or not _hand_to_idle(keepers, descriptors):
                _fork(keepers, descriptors, is_foreground, clock)
        for descriptor in descriptors:
            os.close(descriptor)


def _receive(channel: socket.socket) -> tuple[bytes, list[int]]:
    kind, descriptors, _, _ = socket.recv_fds(channel, 1, _MOST_DESCRIPTORS)
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    return kind, descriptors


def _hand_to_idle(keepers: dict[socket.socket, int], descriptors: list[int]) -> bool:
    """A keeper sends a byte when it falls idle."""
    for channel, pid in list(keepers.items()):
        try:
            if channel.recv(1, socket.MSG_DONTWAIT):
                os.kill(pid, signal.SIGCONT)  # in case someone has stopped it
                socket.send_fds(channel, [b"\n"], descriptors)
                return True
        except BlockingIOError:
            continue
        except OSError:
            pass
        del keepers[channel]
        channel.close()
    return False


def _fork(keepers: dict[socket.socket, int], descriptors: list[int], is_foreground: bool, clock: int) -> None:
    ours, theirs = socket.socketpair()
    with theirs, Sentinel() as sentinel:
        if (pid := os.fork()) == 0:
            try:
                os.dup2(1, 0)
                for channel in ours, *keepers:
                    channel.close()
                keeper = Keeper(sentinel, is_foreground, clock)
                while descriptors and keeper.keep(descriptors, when_idle=theirs):
                    descriptors = _receive(theirs)[1]
            finally:
                os._exit(0)
    if len(keepers) < _MOST_REUSED:
        keepers[ours] = pid
    else:
        ours.close()
