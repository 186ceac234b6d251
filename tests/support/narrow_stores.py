"""A busy store with a channel for each team, and laptops that keep a team or two."""

import asyncio
from contextlib import asynccontextmanager, suppress
from random import Random
from unittest import mock

from msgspec.structs import replace
from support.waiting import until_async

from bucketlog import Error
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import true_time
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World

TEAMS = '[channels.teams]\nprefixes = ["teams/*/", "flags/"]\n'
QUICK = Tuning(
    sections_after_s=0,
    sections_from_bytes_per_s=500,
    narrow_sample_s=1,
    narrow_after_s=3,
    quickest_poll_s=0.5,
    busy_poll_s=0.5,
    hot_factor=1,
    section_least_bytes=500,
    upkeep_check_s=1e6,
    layered_least_bytes=1,
)
OWN, OTHERS = "teams/1/", "teams/2/"
SETTLING_S = 6
SLOTS = 32  # fewer than the product has, which makes each round cheaper


class Store:
    def __init__(self, world, writers):
        self.world, self.bucket, self.writers = world, world.bucket, writers
        self.full = writers[0]
        self._random, self._writing = Random(0), []

    def start_writing(self):
        self._writing = [each.spawn(self._keep_writing(each.db)) for each in self.writers]

    async def stop_writing(self):
        for task in self._writing:
            task.cancel()
        await asyncio.sleep(1)

    async def _keep_writing(self, db):
        async def put():
            keys = [f"teams/{self._random.randrange(40)}/{self._random.randrange(20)}" for _ in range(6)]
            with suppress(Error):
                await db.commit(put={key: self._random.randbytes(300).hex() for key in keys})

        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(put())
                await asyncio.sleep(0.3 - true_time() % 0.3 + 0.001)  # together, so that one of them combines

    async def call(self, work):
        return await self.full.run(work)

    async def commit(self, **changes):
        return await self.call(self.full.db.commit(**changes))

    async def apply(self, text, **options):
        (config := self.world.folder / "channels.toml").write_text(text)
        with mock.patch("bucketlog.maintenance.channels.SLOTS", SLOTS):
            await self.call(self.full.db.apply(config=config, **options))

    async def laptop(self, name="laptop", keep=(OWN, "flags/"), is_narrow=True, **options):
        await (node := self.world.machine(name).new_node()).run(node.join(on_demand=True, keep=keep))
        await node.run(node.open(**options))
        await asyncio.sleep(SETTLING_S)
        assert is_on(node) == is_narrow
        return node

    async def second_process(self, node, **options):
        await (other := node.machine.new_node()).run(other.open(**options))
        return other

    def link(self, node, bytes_per_s=1e9):
        self.bucket.downlinks[node.machine.name] = link = Downlink(bytes_per_s)
        return link

    async def require_right(self, node, prefix=OWN):
        """A current scan, against the full checkout's at the same commit."""
        await node.run(node.db.sync())
        scan = await node.run(_awaited(node.db.scan(prefix)))
        assert rows(scan) == await self.rows_at(scan.commit, prefix)

    async def rows_at(self, commit, prefix):
        await self.call(self.full.db.sync())
        return rows(await self.call(_awaited(self.full.db.scan(prefix, at=commit))))


async def _awaited(pending):
    return await pending


def rows(scan):
    return [(record.key, record.value, record.version) for record in scan]


def is_on(node):
    return checkout_of(node.db).health.sections > 0


def copy_round(node):
    """It stands still for as long as only sections are read."""
    return checkout_of(node.db).position.round


@asynccontextmanager
async def busy_store(channels=TEAMS, bucket=None, **tuned):
    with World(tuning=replace(QUICK, **tuned), bucket=bucket) as world:
        store = Store(world, [await world.start(name) for name in "abc"])
        await store.apply(channels)
        await store.commit(put={f"teams/{team}/{n}": "seeded" for team in range(40) for n in range(20)})
        await store.call(store.full.db.snapshot(full=True))
        store.start_writing()
        await asyncio.sleep(5)
        yield store


async def regrow_and_stall_a_restore(store, node, backup, twins, by_layer):
    """The paused `node` wakes to another history, and has asked for its newest snapshot when this returns."""
    bucket = store.bucket
    for each in store.writers:
        each.crash()
    bucket.objects = backup | {key: it for key, it in bucket.objects.items() if names.ANSWERS in key}
    store.writers = [await store.world.start(each.name) for each in twins]
    store.start_writing()
    await asyncio.sleep(10)
    await (full := store.writers[0]).run(full.db.snapshot())
    folder = next(key for key in bucket.objects if "/snapshots/" in key).rpartition("/")[0]
    hold = bucket.inject("hold", "GET", folder, client=node.name)
    await asyncio.sleep(4 * by_layer)  # then the log since that snapshot is too long to chase
    node.resume()
    if by_layer:
        await asyncio.sleep(3)
        await full.run(full.db.snapshot())
    newest = max(bucket.keys(folder))
    await until_async(lambda: bucket.count("GET", newest, node.name), 60, 0.01)
    return hold
