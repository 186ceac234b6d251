"""Gives a Python program's locks to a renewer once it has enough threads to starve the one that renews them.

That thread waits for the GIL behind every busy one, at each system call. By then it could not start a process either,
so the threads are counted as each starts.
"""

import os
import threading
from typing import TYPE_CHECKING, Final

from bucketlog.leases import handing_on
from bucketlog.threads import has_real_threads

if TYPE_CHECKING:
    from bucketlog.leases.held_heartbeat import HeldHeartbeat
    from bucketlog.leases.holder import HeldLease

MANY_THREADS: Final = 16

_heartbeats: "dict[HeldHeartbeat[HeldLease], None]" = {}
os.register_at_fork(after_in_child=_heartbeats.clear)  # a fork must not keep its parent's leases


def guard_from_threads(heartbeat: "HeldHeartbeat[HeldLease]") -> None:
    def forget_if_ended() -> None:
        if heartbeat.deadline.ended_by:
            _heartbeats.pop(heartbeat, None)

    if heartbeat.has_delegate or heartbeat in _heartbeats:
        return
    heartbeat.deadline.listeners.append(forget_if_ended)
    _heartbeats[heartbeat], handing_on.before_thread = None, _hand_over_if_many
    _hand_over_if_many()


def _hand_over_if_many() -> None:
    if _heartbeats and _programs_threads() >= MANY_THREADS and has_real_threads():
        from bucketlog.supervisor.renewer.handle import hand_over

        for heartbeat in _heartbeats.copy():
            _heartbeats.pop(heartbeat, None)
            hand_over(heartbeat)


def _programs_threads() -> int:
    return sum(not thread.name.startswith("bucketlog") for thread in threading.enumerate())
