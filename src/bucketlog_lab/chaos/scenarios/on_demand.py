"""The work and faults of `mixed`, among checkouts that fetch their records on demand, and whose fetches fail."""

import asyncio
from contextlib import suppress
from functools import partial

from bucketlog_lab.chaos.client import Activity, Client
from bucketlog_lab.chaos.faults import FaultPhase
from bucketlog_lab.chaos.host import Host, Slot
from bucketlog_lab.chaos.scenarios import mixed
from bucketlog_lab.store import Fault

SIZES = mixed.SIZES | {"on_demand": (6, 180)}
_TUNING = {"layered_least_bytes": 1, "layer_log_bytes": 10_000, "layer_every_s": 2.0, "fetch_ahead_bytes": 50}
_COLD_RECORDS = 400
_FAILURES = "denied", "missing", "hang", "cut_body", "corrupt_body"


def play(host: Host) -> None:
    options = host.options
    host.tuning = mixed.tuning(options) | _TUNING
    host.machines = options["checkouts"] // 2
    host.keep = {index: [f"chaos/{host.run}/0/count/"] * (index % 3 == 2) for index in range(options["on_demand"])}
    scripts: dict[int, Activity] = {
        index: act if index else keep_house for index in mixed.scripts(options["checkouts"])
    }
    host.begin(scripts, joined=range(options["on_demand"], options["checkouts"]))
    host.store.set_profile("s3")
    _FetchFaultPhase(host, [slot for slot in host.slots.values() if slot.index]).run(options["seconds"], gap_s=0.5)


async def keep_house(client: Client) -> None:
    await asyncio.gather(mixed.keep_house(client), _write_cold_records(client))


async def act(client: Client) -> None:
    await asyncio.gather(mixed.act(client), _use_cold_records(client))


async def _write_cold_records(client: Client) -> None:
    """The other keys are so busy that they are nearly always held."""
    await client.opened.wait()
    while not client.stopping.is_set():
        with client.going_on():
            value = client.new_id()
            await client.commit(put={f"{client.run_prefix}cold/{number}": value for number in range(_COLD_RECORDS)})
            await mixed.snapshot(client)
        await client.rest(5)


async def _use_cold_records(client: Client) -> None:
    def some_key() -> str:
        return f"{client.run_prefix}cold/{client.rng.randrange(_COLD_RECORDS)}"

    await client.opened.wait()
    activities: list[Activity] = [
        lambda _: client.get(some_key()),
        lambda _: client.scan(some_key()),
        lambda _: client.commit(put={(key := some_key()): client.new_id()}, expect={key: 0}),
    ]
    await client.repeat(dict.fromkeys(activities, 1), max(0.3, client.options["checkouts"] / 100))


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
