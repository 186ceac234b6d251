"""Checkouts on demand that follow the changes which a store keeps."""

import asyncio

from msgspec.structs import replace
from support.on_demand_stores import TUNING, on_demand, rows, scanned, varied_store

from bucketlog.api.database import checkout_of
from bucketlog.maintenance.snapshots import take_snapshot

SHORT_TAILS = replace(TUNING, tail_changes=20, layer_log_bytes=1000, inline_min_bytes=0, inline_max_bytes=20_000)
KEEP = ["flags/", "k/1"]


def state_of(node):
    return checkout_of(node.db).local.files.state()


async def make_layer(full):
    await take_snapshot(checkout_of(full.db), as_base=False)


async def write(full, turn):
    await full.db.commit(put=rows("flags/", range(turn, 200, 9), turn), delete=[f"flags/{turn + 1:04d}"])
    await full.db.commit(put=rows("k/", range(990 + turn, 1010, 3), turn), delete=[f"k/{1500 + 2 * turn}"])
    await full.db.commit(put=rows("k/", range(3000 + turn, 3100), turn))


async def follow(full, laptop, turns):
    for turn in turns:
        await write(full, turn)
        await laptop.db.sync()
        await make_layer(full)
        await laptop.db.sync()
        await checkout_of(laptop.db).fetching.move_on_if_due()
        assert state_of(laptop).snapshot == (await checkout_of(full.db).head()).index.snapshots[-1].key


async def followed(world, **options):
    full = await varied_store(world)
    laptop = await on_demand(world, "laptop", KEEP, follow=False, **options)
    await follow(full, laptop, range(3))
    assert state_of(laptop).manifest
    return full, laptop


async def require_same(full, laptop):
    await asyncio.gather(full.db.sync(), laptop.db.sync())
    for reverse in False, True:
        assert await scanned(laptop.db, reverse=reverse) == await scanned(full.db, reverse=reverse)
    assert not (await laptop.db.verify()).repaired


def asked_by(node):
    return [sent.key for sent in node.machine.world.bucket.requests if sent[1:3] == (node.name, "GET")]
