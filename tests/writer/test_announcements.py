"""Those who are writing fetch a very large commit before it lands. Time here is virtual."""

import asyncio
import io
import json
from random import Random

import pytest

from bucketlog import Conflict
from bucketlog.api.database import checkout_of
from bucketlog.protocol.frames import Verdict
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

DOWNLOAD_S = 2.5
TUNING = Tuning(announced_bytes=100_000, announced_bytes_per_s=50_000, import_commit_bytes=0)


def records(count):
    random = Random(0)
    return {f"big/{n}": random.randbytes(150_000 // count).hex() for n in range(count)}


def slow_attachments(node, downloads, seconds=DOWNLOAD_S):
    get = node.bucket.get

    async def slow(key, **options):
        if "/attachments/" in key or "/parts/" in key:
            downloads.append(node.name)
            await asyncio.sleep(seconds)
        return await get(key, **options)

    node.bucket.get = slow


async def beside_writers(world, work, download_s=DOWNLOAD_S):
    """The writers' longest wait, and who downloaded an attachment. Two of them share a machine."""
    world.machine("b").beside(world.machine("a"))
    nodes, waits, downloads = [], [], []
    for name in "a", "b", "c", "d", "big":
        world.machine(name).with_cache()
        nodes.append(await world.start(name))
        slow_attachments(nodes[-1], downloads, download_s)

    async def write(node):
        while True:
            began = true_time()
            await node.db.put(node.name, 1)
            waits.append(true_time() - began)

    writers = [node.spawn(write(node)) for node in nodes[:-1]]
    await asyncio.sleep(3)
    waits.clear()
    await nodes[-1].run(work(nodes[-1].db))
    await asyncio.sleep(2 * download_s)
    assert all(writer.cancel() for writer in writers)
    return nodes[0].db, max(waits), sorted(downloads)


@pytest.mark.parametrize("count", [3, 3000])
@virtual
async def test_nobody_waits_for_the_download_and_each_machine_makes_one(count):
    with World(tuning=TUNING, bucket=VirtualBucket(0, profile="s3")) as world:
        db, longest_s, downloads = await beside_writers(world, lambda db: db.commit(put=records(count)))
        assert longest_s < DOWNLOAD_S / 2
        assert [downloads.count(name) for name in ("c", "d", "big")] == [1, 1, 0]
        assert {record.key: record.value async for record in db.scan("big/")} == records(count)


@virtual
async def test_nor_for_the_parts_of_an_import():
    lines = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in records(3000).items())
    with World(tuning=TUNING, bucket=VirtualBucket(0, profile="s3")) as world:
        db, longest_s, downloads = await beside_writers(world, lambda db: db.import_file(io.BytesIO(lines.encode())))
        assert longest_s < DOWNLOAD_S / 2
        assert [downloads.count(name) for name in ("c", "d", "big")] == [1, 1, 0]
        assert {record.key: record.value async for record in db.scan("big/")} == records(3000)


@virtual
async def test_a_download_that_is_still_under_way_is_not_begun_again():
    with World(tuning=TUNING, bucket=VirtualBucket(0, profile="s3")) as world:
        db, _, downloads = await beside_writers(world, lambda db: db.commit(put=records(3000)), download_s=4.9)
        assert [downloads.count(name) for name in ("c", "d")] == [1, 1]
        assert (await db.scan("big/")).count() == 3000


@virtual
async def test_an_announced_commit_that_is_refused_shows_nowhere():
    async def refused(db):
        with pytest.raises(Conflict):
            await db.commit(put=records(3), expect={"a": 0})

    with World(tuning=TUNING, bucket=VirtualBucket(0, profile="s3")) as world:
        db, _, downloads = await beside_writers(world, refused)
        assert downloads and not await db.scan("big/")


@virtual
async def test_a_lone_writer_announces_nothing():
    with World(tuning=TUNING) as world:
        a = await world.start("a")
        await a.db.commit(put=records(3000))
        assert [frame.verdicts() for frame in checkout_of(a.db).local.recent_frames()] == [bytes([Verdict.COMMITTED])]
