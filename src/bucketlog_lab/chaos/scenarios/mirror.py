"""The work of `mixed` on many machines, whose mirror is harmed in one way after another."""

import time
from collections.abc import Callable
from functools import partial

from bucketlog_lab.chaos.client import Client
from bucketlog_lab.chaos.faults import FaultPhase
from bucketlog_lab.chaos.host import Host, Slot
from bucketlog_lab.chaos.scenarios import mixed
from bucketlog_lab.fleet.harness import client_of
from bucketlog_lab.simulation import records
from bucketlog_lab.store.mirror_faults import FAILURES, MirrorFaults

SIZES = {"checkouts": (8, 100), "seconds": (30, 180), "jobs_per_s": (2, 10), "ttl": (3, 5)}
_SESSION_S = 4
_CHECK_S = 4.0  # as in a large fleet, where a machine must rely on others' vouches
_FAILING_S = 1.5, 4.0  # on both sides of the time for which a mirror is trusted


def play(host: Host) -> None:
    options = host.options
    host.tuning = mixed.tuning(options) | {"mirror_check_s": _CHECK_S}
    host.machines = options["checkouts"] * 2 // 3
    scripts = {index: read if index % 4 == 3 else mixed.act for index in range(options["checkouts"])}
    host.store.set_session_lifetime(_SESSION_S)
    host.begin(scripts | {0: mixed.keep_house})
    host.store.set_profile("s3")
    _MirrorFaultPhase(host, [slot for slot in host.slots.values() if slot.index]).run(options["seconds"], gap_s=1)
    for kind, status, what in ("GET", 206, "polls of the mirror with news"), ("LIST", 200, "listings of its inbox"):
        host.life.count(what, host.store.stats().express().requests(kind, status))


async def read(client: Client) -> None:
    """A writer often reads `head`, so only a reader would go stale by trusting the mirror too far."""
    await client.open(0.5 if client.member % 8 < 4 else 3.0)
    await client.repeat({records.get: 3, records.scan: 1}, 0.1)


class _MirrorFaultPhase(FaultPhase):
    def __init__(self, host: Host, victims: list[Slot]) -> None:
        super().__init__(host, host.local_store, victims)
        self._mirror = mirror = MirrorFaults(host.store, self._rng)
        self._strikes = {
            **{name: self._strikes[name] for name in ("kill, then an old disk", "combiner killed", "combiner paused")},
            **{f"mirror {name}": partial(self._fail, name) for name in FAILURES},
            "mirror unreachable for one": lambda: self._fail("silent", client_of(self._rng.choice(victims).index)),
            "mirror wiped": partial(self._tamper, mirror.wipe),
            "mirror damaged": partial(self._tamper, mirror.damage),
            "mirror rolled back": lambda: self._tamper(partial(mirror.put_back, mirror.objects()), _FAILING_S[1]),
        }

    def _fail(self, name: str, client: str | None = None) -> bool:
        """One at a time, so that the next may find the mirror in use."""
        self._store.set_faults([self._mirror.failure(name, client)])
        time.sleep(self._rng.uniform(*_FAILING_S))
        self._store.clear_faults()
        return True

    def _tamper(self, action: Callable[[], None], within_s: float = 0.0) -> bool:
        self._later(self._rng.uniform(0, within_s), action)
        return True
