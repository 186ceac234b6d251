"""The `bucketlog` command."""

import atexit
import gc
import os
import sys

from bucketlog.handoff.caller import Call, likely_folder
from bucketlog.standard_streams import fill_closed_streams

_READS, _WRITES = ("get", "scan", "sync", "wait"), ("put", "patch", "add", "del", "txn", "submit", "lock")
_CONNECTIONS = dict.fromkeys(_READS, 1) | dict.fromkeys(_WRITES, 5)  # a post, a ring and three looks overlap
_BARE = {"get", "put", "patch", "add", "del"}  # which need no database, and so load less


def main() -> None:
    try:
        if (code := (call := Call()).make(sys.argv[1:])) is not None:
            os._exit(code)
        gc.disable()  # imports make much that lasts, and next to no garbage
        fill_closed_streams()
        connections = _dial_early(sys.argv[1:])
        from bucketlog.bucket.http.handshakes import (
            shaking_hands,  # only now: it takes longer than a host's whole answer
        )

        with shaking_hands(connections):
            if _BARE.isdisjoint(sys.argv[1:]):  # a wrong guess only costs time
                import bucketlog.api.opening  # noqa: F401
            from bucketlog.cli.running import run_and_report
            from bucketlog.operating_system import note_run_as_command
        note_run_as_command()
        gc.freeze()
        gc.enable()
        code = run_and_report(sys.argv[1:], call)
    except KeyboardInterrupt:
        code = 130
    atexit._run_exitfuncs()
    os._exit(code)  # nothing is buffered, and taking the interpreter apart is slow


def _dial_early(words: list[str]) -> int:
    """By a guess at what the line means. A wrong one only wastes a connection, or the chance."""
    from bucketlog.bucket.http.head_start import head_start

    connections = next(filter(None, map(_CONNECTIONS.get, words)), 0)
    if connections and {"--offline", "--help", "-h", "help"}.isdisjoint(words):
        try:
            head_start.begin(likely_folder(words), connections)
        except OSError:  # the current folder is gone
            return 0
    return connections
