"""Removes the places in line that killed processes leave behind.

Such records are only advice, and an owner that is alive puts its own back. So those that have stood for a day just go.
"""

from collections.abc import Iterable
from typing import Final

from bucketlog.checkout.contention import TICKETS
from bucketlog.leases.line import WAITERS
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Writes, prefix_end

LINES: Final = TICKETS, WAITERS, SYSTEM + b"right-of-way/"

_MARKS: Final = SYSTEM + b"swept/"  # + prefix: a time. Records of lower versions are at least that old.
_KEPT_S: Final = 86_400


def sweeping(view: LocalView, prefixes: Iterable[bytes], now: float) -> Request:
    """It writes nothing while the lines are empty, and at most once a day for each."""
    changes: dict[bytes, bytes | None] = {}
    for prefix in prefixes:
        marked_at, marked_version = view.get(mark := _MARKS + prefix.removeprefix(SYSTEM)) or (b"0", 0)
        if abs(now - int(marked_at)) >= _KEPT_S and (rows := list(view.scan(prefix, prefix_end(prefix)))):
            changes |= {key: None for key, _, version in rows if version < marked_version}
            changes[mark] = b"%d" % now
    return Request(Writes(list(changes), list(changes.values())))
