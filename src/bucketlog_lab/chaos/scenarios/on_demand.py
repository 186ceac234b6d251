"""The work and faults of `mixed`, among checkouts that fetch their records on demand, and whose fetches fail."""

from contextlib import suppress
from functools import partial

from bucketlog_lab.chaos.faults import FaultPhase
from bucketlog_lab.chaos.host import Host, Slot
from bucketlog_lab.chaos.scenarios import mixed
from bucketlog_lab.store import Fault

SIZES = mixed.SIZES | {"on_demand": (6, 180)}
_TUNING = {"layered_least_bytes": 1, "layer_log_bytes": 10_000, "layer_every_s": 2.0, "fetch_ahead_bytes": 50}
_FAILURES = "denied", "missing", "hang", "cut_body", "corrupt_body"


def play(host: Host) -> None:
    options = host.options
    host.tuning = mixed.tuning(options) | _TUNING
    host.machines = options["checkouts"] // 2
    host.keep = {index: [f"chaos/{host.run}/0/count/"] * (index % 3 == 2) for index in range(options["on_demand"])}
    host.begin(mixed.scripts(options["checkouts"]), joined=range(options["on_demand"], options["checkouts"]))
    host.store.set_profile("s3")
    _FetchFaultPhase(host, [slot for slot in host.slots.values() if slot.index]).run(options["seconds"], gap_s=0.5)


class _FetchFaultPhase(FaultPhase):
    def __init__(self, host: Host, victims: list[Slot]) -> None:
        super().__init__(host, host.local_store, victims)
        self._strikes |= {f"fetches meet {kind}": partial(self._fail_fetches, kind) for kind in _FAILURES}
        self._strikes["fetched pieces damaged"] = self._damage_pieces

    def _fail_fetches(self, kind: str) -> bool:
        probability = self._rng.choice((0.5, 1.0))
        fault = Fault(kind, "GET", f"{self._host.url}/lineages/", probability=probability, seconds=1.5)
        return self._inject(fault, self._rng.uniform(0.5, 2))

    def _damage_pieces(self) -> bool:
        for path in self._host.folder.glob("cache*/*/bucketlog-fetched/*"):
            with suppress(OSError), path.open("r+b") as file:
                file.seek(int(self._rng.random() * path.stat().st_size))
                file.write(b"?" * 40)
        return True
