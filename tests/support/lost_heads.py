"""Stores whose `head` was lost, put back or forked."""

import asyncio

import pytest
from support.places import open_places, recover_to
from support.upkeep import fill, lose_spares

from bucketlog import Error, OutcomeUnknown, Unavailable


def lose_footprints(node):
    """So that it can prove no more than a checkout that joined lately."""
    node.db._checkout.local.compact()
    (node.machine.path / ".bucketlog/footprints").unlink()


async def idle(world, *machines):
    return [await world.start(name, follow=False) for name in machines]


async def forked(world, ours, theirs):
    """`a` has written before a rollback, and `b` after it."""
    a, b = await idle(world, "a", "b")
    await a.db.put("shared", 1)
    earlier = dict(world.bucket.objects)
    await fill(a.db, ours, prefix="ours")
    await lose_spares(world)
    world.bucket.objects = earlier
    await asyncio.sleep(2)
    await fill(b.db, theirs, prefix="theirs")
    return a, b


async def die_before_opening(world, node, target, **options):
    place = world.bucket.place(target)
    place.may_write = lambda _, key: key != "head" or place.read("head") is None
    with pytest.raises(Error):
        await recover_to(node, target, timeout=2, **options)
    place.may_write = None
    assert not open_places(world)


async def rewound_rival(world, writer, base):
    """After a rollback to `base`, a new checkout writes, collects, and then rewinds."""
    await writer.db.close()
    await lose_spares(world)
    world.bucket.objects = dict(base)
    [b] = await idle(world, "b")
    for n in range(8):
        await b.db.put("theirs", n)
    await b.db.snapshot()
    await asyncio.sleep(3)
    await b.db.gc(keep_history=1)
    kept = await b.db.put("theirs", "kept")
    await b.db.put("theirs", "undone")
    await b.db.rewind(kept.commit)
    await b.db.put("theirs", "last")
    await b.db.close()


async def head_lost_after_a_rewound_rival(world):
    """Gives a checkout that holds a write which the rollback took."""
    [a] = await idle(world, "a")
    await a.db.put("shared", 1)
    base = dict(world.bucket.objects)
    await a.db.put("order", 1)
    await rewound_rival(world, a, base)
    world.bucket.delete("head")
    return a


async def in_step(world, *names):
    """Gives their checkouts, and the `head` that they have all read."""
    nodes = await idle(world, *names)
    await nodes[0].db.put("first", 1)
    for node in nodes:
        await node.db.sync()
    return nodes, world.bucket.read("head")


async def go_on(node):
    await node.db.put("owner", "first")
    await node.db.put("later", 1)
    await node.db.snapshot()


async def require_no_write_on(world, head, node):
    world.bucket.write("head", head)
    with pytest.raises((OutcomeUnknown, Unavailable), match="recover"):
        await node.db.put("owner", "second", if_absent=True)
