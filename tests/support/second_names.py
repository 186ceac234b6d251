"""One store under several endpoints."""

from msgspec import json
from support.places import FAR, HOME, NEW, start_at

from bucketlog import NotLive
from bucketlog.protocol.places import HOME_KEY
from bucketlog.protocol.records import Writes

OWN, THIRD_NAME = "virtual", "http://third.example:9000"


def alias(world, endpoint=FAR):
    for url in HOME, NEW:
        world.bucket.place(url, endpoint).objects = world.bucket.place(url).objects


async def takes_writes(world, endpoint, url=HOME):
    """From a checkout that knows no other endpoint."""
    node = await start_at(world, f"new{len(world.machines)}", url, endpoint, follow=False)
    try:
        return bool(await node.db.put("k", 1))
    except NotLive:
        return False


async def closed_checkout(world, endpoint=None):
    await (node := await start_at(world, "op", HOME, endpoint, follow=False)).db.close()
    return node


async def renamed_after_a_move(world, loses_head=True):
    """Gives a checkout from before both."""
    world.bucket.endpoint = THIRD_NAME  # one that can be removed
    world.bucket.places = {(THIRD_NAME, HOME): world.bucket}
    a = await world.start("a", follow=False)
    alias(world)
    op = await closed_checkout(world)
    await a.run(a.db.move(NEW))
    await a.db.endpoints(add=[FAR])
    await (b := await start_at(world, "b", NEW, FAR, follow=False)).db.endpoints(remove=[THIRD_NAME])
    world.bucket.place(NEW, other := "http://other.example").objects = world.bucket.place(NEW).objects
    await b.db.endpoints(add=[other])
    if loses_head:
        world.bucket.place(NEW).delete("head")
    return op


def noting_as_0_3_0(state, before, home):
    return Writes([HOME_KEY], [json.encode(home)])
