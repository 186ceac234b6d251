"""A little of everything. Sizes are shrunk so that sealing, merging, folding and restores all happen in seconds."""

import asyncio
from contextlib import suppress
from typing import Any

from bucketlog_lab.chaos import holding
from bucketlog_lab.chaos.client import Activity, Client
from bucketlog_lab.chaos.faults import COMBINER, FaultPhase
from bucketlog_lab.chaos.host import Host
from bucketlog_lab.simulation import records

SIZES = {"checkouts": (8, 200), "seconds": (14, 120), "jobs_per_s": (2, 10), "ttl": (3, 5)}
ACTIVITIES: dict[Activity, float] = {
    **dict.fromkeys(records.ACTIVITIES.values(), 1),
    records.put: 4,
    records.get: 3,
    records.watch: 0.5,
    records.slow_view: 0.5,
    records.burst: 0,
}
_TUNING = {
    "attachment_bytes": 600,
    "seal_bytes": 2000,
    "inline_min_bytes": 500,
    "inline_recent_s": 1.0,
    "replay_bias_bytes": 0,
    "block_records": 8,
    "part_records": 50,
    "tail_changes": 400,
    "kept_rounds": 16,
    "fold_min_tails": 2,
    "max_ttl_s": 8.0,
    "upkeep_stagger_s": 3.0,
    "merge_least_bytes": 20_000,
    "snapshot_least_bytes": 50_000,
    "snapshot_every_s": 5.0,
    "collect_grace_s": 0.0,
}
_KEPT_HISTORY_S, _MOST_UNRECORDED_S = 4.0, 2.0


def tuning(options: dict[str, Any]) -> dict[str, Any]:
    return _TUNING | {"max_ttl_s": max(8.0, options["ttl"])}


def scripts(checkouts: int) -> dict[int, Activity]:
    indexes = [*range(checkouts), *range(checkouts + 1, 2 * checkouts, 3)]  # a third have two processes
    return {index: act if index else keep_house for index in indexes}


def play(host: Host) -> None:
    options = host.options
    host.tuning = tuning(options)
    host.begin(scripts(options["checkouts"]), joined=range(options["checkouts"]))
    host.store.set_profile("s3")
    victims = [slot for slot in host.slots.values() if slot.index]
    FaultPhase(host, host.local_store, victims).run(options["seconds"], gap_s=0.4)


async def act(client: Client) -> None:
    rng, options = client.rng, client.options
    await client.open(rng.choice((0, 2.0, 5.0, None)), rng.choice((2.0, 5.0, 10.0)))
    gap_s = max(0.3, options["checkouts"] / 100)
    await asyncio.gather(
        client.repeat(ACTIVITIES, gap_s),
        client.repeat({records.burst: 1}, 8 * gap_s),
        client.repeat({holding.hold_lock: 1}, options["ttl"] * (1 if options["checkouts"] < 16 else 4)),
        client.repeat({holding.submit: 1}, options["checkouts"] / options["jobs_per_s"]),
        holding.keep_working(client),
        _announce_combining(client),
    )


async def _announce_combining(client: Client) -> None:
    while await client.rest(0.05):
        if client.db.is_combining:
            with client.announcing(COMBINER):
                while client.db.is_combining and await client.rest(0.05):
                    pass


async def keep_house(client: Client) -> None:
    """Never killed. It rewinds, takes snapshots and collects, but only history that it has recorded for the checker."""
    await client.open()
    recorded_through, recorded_at = client.role.start.commit, client.now()

    async def record_log() -> None:
        nonlocal recorded_through, recorded_at
        while await client.rest(0.25):
            with client.going_on():
                began = client.now()
                recorded_through, recorded_at = await client.read_log(recorded_through), began

    async def collect(client: Client) -> None:
        async def collecting() -> None:
            with client.operation("gc"):
                collection = await client.db.gc(keep_history=_KEPT_HISTORY_S)
            client.tally("collections")
            client.tally("objects collected", collection.objects)

        if (left_s := recorded_at + _MOST_UNRECORDED_S - client.now()) > 0:
            task = asyncio.create_task(collecting())
            while left_s > 0 and not (await asyncio.wait([task], timeout=left_s))[0]:
                left_s = recorded_at + _MOST_UNRECORDED_S - client.now()
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task

    chore_gap_s = min(6.0, client.options["seconds"] / 5)
    await asyncio.gather(
        record_log(), *(client.repeat({chore: 1}, chore_gap_s) for chore in (snapshot, rewind, collect))
    )


async def snapshot(client: Client) -> None:
    with client.operation("snapshot"):
        await client.db.snapshot(full=client.rng.random() < 0.2)
    client.tally("snapshots")


async def rewind(client: Client) -> None:
    await client.rewind(records.recent_commit(client))
    client.tally("rewinds")
