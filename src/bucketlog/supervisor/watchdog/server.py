"""Forks a keeper for each set of descriptors that arrives on standard input, which is far cheaper than a new Python."""

import os
import signal
import socket
from contextlib import suppress

from .keeper import keep
from .linux import take_watchdog_name

_MOST_DESCRIPTORS = 253


def serve(clock: int) -> None:
    # A service manager signals every process at once, and the holder may want to drain.
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
        if signal.getsignal(number) is not signal.SIG_IGN:
            signal.signal(number, lambda *_: None)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # keepers leave no zombies
    take_watchdog_name()
    requests = socket.socket(fileno=0)
    while descriptors := socket.recv_fds(requests, 1, _MOST_DESCRIPTORS)[1]:
        with suppress(OSError):  # the holder then sees its socket close
            requests.send(b"\n")
            if os.fork() == 0:
                try:
                    os.dup2(1, 0)
                    for descriptor in descriptors:
                        os.set_inheritable(descriptor, False)
                    holder, _marker, *streams = descriptors  # the marker stays locked for as long as it is open here
                    keep(socket.socket(fileno=holder), streams, clock)
                finally:
                    os._exit(0)
        for descriptor in descriptors:
            os.close(descriptor)
