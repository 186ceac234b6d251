"""Small stores in which every upkeep threshold is soon reached."""

import asyncio
from contextlib import contextmanager, suppress
from functools import partial
from types import SimpleNamespace

from msgspec.structs import replace
from support.waiting import until_async

from bucketlog import View, aio
from bucketlog.api.database import checkout_of
from bucketlog.checkout.rescue import view_to_rescue
from bucketlog.local.merge import newest_by_key
from bucketlog.local.table_writer import write_run
from bucketlog.protocol.documents import encode_value, key_range
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.records import Changes
from bucketlog.transfer.landing import Landing
from bucketlog.transfer.workspace import Workspace
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.world import World

# Upkeep happens only when a test asks for it.
ON_REQUEST = Tuning(
    seal_bytes=600,
    inline_min_bytes=600,
    inline_max_bytes=600,
    attachment_bytes=2000,
    block_records=3,
    part_records=20,
    tail_changes=40,
    tail_rounds=30,
    kept_rounds=4,
    max_ttl_s=6,
    merge_least_bytes=4000,
    outlined_bytes=1500,
    upkeep_check_s=1e6,
)
UNASKED = replace(
    ON_REQUEST,
    upkeep_check_s=0.5,
    upkeep_stagger_s=4,
    snapshot_least_bytes=8000,
    snapshot_every_s=5,
    collect_every_s=10,
    collect_least_bytes=2000,
    collect_grace_s=5,
)


def at_amazon(seed=0, tuning=None):
    """A world in which the two dates are enough to delete by."""
    return World(seed, tuning, VirtualBucket(seed, endpoint=""))


def ages_at(date):
    """For a plan that goes by that date alone."""
    return SimpleNamespace(date=date, is_over=lambda keep_s, dated_at, _: dated_at + keep_s <= date)


def head_of(world):
    return HeadBytes(world.bucket.read("head")).whole()


def spares_in(bucket):
    """Only a spare is named for a chain."""

    def is_spare(key):
        with suppress(ValueError):
            return bytes.fromhex(key[-16:]) in bucket.read(key)

    return [key for key in bucket.keys("lineages/") if "/segments/" in key and is_spare(key)]


async def lose_spares(world):
    """So that the newest rounds are only in `head`."""
    await asyncio.sleep(0.2)
    for place in world.bucket.places.values():
        for key in spares_in(place):
            place.delete(key)


async def records(db):
    await db.sync()
    return {record.key: (record.value, record.version) async for record in db.scan()}


async def fill(db, count, keys=50, prefix="k"):
    return [(await db.put(f"{prefix}/{n * 7 % keys:04d}", n)).commit for n in range(count)]


async def bulk_import(db, values, **options):
    checkout = db._checkout
    changes = Changes(
        [key.encode() for key in values], [encode_value(v, "") for v in values.values()], [0] * len(values)
    )
    run = write_run(shelf := checkout.local.scratch(), iter([newest_by_key(changes)]))
    return (await Landing(checkout, Workspace(shelf), [run]).commit(**options)).commit


async def joined_records(world):
    node = await world.start(f"joiner-{len(world.machines)}", follow=False)
    try:
        return await records(node.db)
    finally:
        await node.db.close()


async def kept_records(node):
    async with await node.machine.new_node().open(max_staleness=None, follow=False) as db:
        view = View(await view_to_rescue(checkout_of(db), key_range("")), print)  # as an export, but with versions
        return {record.key: (record.value, record.version) for record in view.scan()}


def recover(node, **options):
    helper = node.machine.new_node()
    return helper.run(aio.recover(node.machine.path, environment=helper.env, bucket=helper.bucket, **options))


class Scribbler:
    """Writes until stopped, and remembers what was saved."""

    def __init__(self, node, prefix, keys=10**9):
        self.saved = {}
        self._stopping = False
        self._task = node.spawn(self._write(node.db, prefix, keys))

    async def _write(self, db, prefix, keys):
        count = 0
        while not self._stopping:
            key = f"{prefix}{count % keys:04d}"
            self.saved[key] = count, (await db.put(key, count)).commit
            count += 1

    async def stop(self):
        self._stopping = True
        await self._task
        return self.saved


until = partial(until_async, limit_s=2000, every_s=0.25)


@contextmanager
def cut_off_after_a_swap(world, skip=0):
    """It lands, but neither its reply nor any other comes until the block ends."""
    loss = world.bucket.inject("lost_reply", "PUT", "head", count=1, skip=skip)
    world.bucket.on_write = lambda key, _: key == "head" and loss.fired and world.bucket.inject("outage")
    try:
        yield
    finally:
        world.bucket.on_write = None
        world.bucket.heal()


@contextmanager
def standing_still(node):
    """With its clocks, so that a request of it that is held meanwhile does not time out."""
    node.machine.freeze()
    yield
    node.machine.thaw()
