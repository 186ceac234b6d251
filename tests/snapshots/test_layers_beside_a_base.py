"""A base that takes long does not hold up the layers."""

import asyncio

from msgspec.structs import replace
from support.layered_stores import LAYERED_UNASKED, with_a_base
from support.upkeep import fill, head_of, joined_records, records, until

from bucketlog.api.database import checkout_of
from bucketlog.leases.acquire import acquire
from bucketlog.leases.grants import LAYERS, MAINTENANCE
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

BASE_SOON_DUE = replace(LAYERED_UNASKED, layers_share=0.1, snapshot_least_bytes=1000, snapshot_every_s=0)
BASE_SOON_DUE = replace(BASE_SOON_DUE, inline_min_bytes=16 << 10, inline_max_bytes=1 << 20)  # polls bring no index


async def with_a_holder(world, lease):
    writer, holder = await with_a_base(world), await world.start("holder", follow=False)
    await holder.run(acquire(checkout_of(holder.db), lease, 5))
    await world.start("bystander")
    return writer, holder


async def write_until(world, writer, is_done, most_s=120):
    for _ in range(most_s):
        if is_done(head_of(world).index):
            return
        await fill(writer.db, 5)
        await asyncio.sleep(1)
    raise AssertionError(head_of(world).index.snapshots)


@virtual
async def test_layers_go_on_while_another_holds_the_lease_for_a_base_and_the_base_comes_once_it_has_died():
    with World(tuning=BASE_SOON_DUE) as world:
        writer, holder = await with_a_holder(world, MAINTENANCE)
        base, seen = head_of(world).index.base, set()
        await write_until(world, writer, lambda index: seen.add(index.snapshots[-1]) or len(seen) > 6, 60)
        assert head_of(world).index.base == base
        holder.crash()
        await write_until(world, writer, lambda index: index.base != base)
        assert await joined_records(world) == await records(writer.db)


@virtual
async def test_the_lease_for_layers_is_listed_as_upkeep_and_taken_from_a_dead_holder():
    with World(tuning=LAYERED_UNASKED) as world:
        writer, holder = await with_a_holder(world, LAYERS)
        assert [(it.kind, it.name) for it in await writer.db.leases()] == [("upkeep", "layers")]
        await fill(writer.db, 100)
        await asyncio.sleep(60)
        assert head_of(world).index.snapshots[-1].is_base
        holder.crash()
        await until(lambda: not head_of(world).index.snapshots[-1].is_base)
