"""One port, shared by the workers. The kernel spreads connections among their sockets."""

import socket
from collections.abc import Iterator
from contextlib import contextmanager

BACKLOG = 16384


@contextmanager
def reserved_port(host: str, port: int) -> Iterator[int]:
    """Check `port`, or for 0 choose one. Otherwise SO_REUSEPORT would let two stores split a port's clients.

    It stays bound but not listening, so nobody else is given it, and clients are refused until a server listens.
    """
    try:
        reservation = bound_socket(host, port, shared=False)
    except OSError as error:
        raise OSError(f"cannot listen on {host} port {port} ({error.strerror}); choose another host or port") from None
    with reservation:
        yield reservation.getsockname()[1]


def bound_socket(host: str, port: int, shared: bool = True) -> socket.socket:
    bound = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    try:
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, shared)
        bound.bind((host, port))
    except OSError:
        bound.close()
        raise
    return bound


def listening_socket(host: str, port: int) -> socket.socket:
    (listener := bound_socket(host, port)).listen(BACKLOG)
    return listener


def endpoint_of(host: str, port: int) -> str:
    reachable = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host)
    return f"http://[{reachable}]:{port}" if ":" in reachable else f"http://{reachable}:{port}"
