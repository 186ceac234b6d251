"""Writes that wait where bucketlog does not look."""

import asyncio

import pytest
from cli.test_rpc import Client
from open_bugs import expect, open_bug

from bucketlog import write_ids
from bucketlog_lab.simulation import virtual


@open_bug("reef-04")
@virtual
async def test_a_write_that_serve_has_not_yet_read_passes_no_rewind(world):
    client, other = Client(await world.start("server")), await world.start("other")
    await client.call("put", key="k", value="good")
    world.bucket.inject("unsent", "PUT", client="server")
    ids = [client.send("put", key="k", value="late") for _ in range(300)]
    await asyncio.sleep(6)
    await other.db.rewind(1)
    world.bucket.heal()
    saved = sum(["result" in await client.lines.get() for _ in ids])
    expect(not saved, f"{saved} were saved over the rewound record")


@open_bug("reef-05")
@virtual
async def test_a_shielded_write_under_an_interrupted_gather_is_named(world):
    db = (await world.start("a")).db
    with pytest.raises(TimeoutError) as ended:
        async with asyncio.timeout(10):
            await asyncio.gather(asyncio.shield(db.add("n")), asyncio.sleep(60))
    assert (await db.get("n")).value == 1
    expect(write_ids(ended.value), "the saved write was not named")
