import asyncio
import io
import json

import pytest
from msgspec.structs import replace
from support.format_reader import read_store

from bucketlog import aio
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

SMALL = Tuning(
    seal_bytes=600,
    inline_min_bytes=600,
    inline_max_bytes=600,
    attachment_bytes=2000,
    block_records=3,
    part_records=20,
    tail_changes=70,
    import_commit_bytes=200,
    import_commit_share=0,
    inline_list_bytes=400,
)


@pytest.mark.parametrize("tuning", [SMALL, replace(SMALL, layered_least_bytes=0)], ids=["bases", "layers"])
@virtual
async def test_a_reader_written_from_the_page_reads_every_kind_of_store(tuning):
    with World(tuning=tuning) as world:
        node = await world.start("a", follow=False)
        db = node.db

        async def compare():
            commit, records = read_store(world.bucket.read)
            found = {key.decode(): (json.loads(value), n) for key, (value, n) in records.items() if key < b"\xff"}
            assert commit == (await db.sync()).commit
            assert found == {record.key: (record.value, record.version) async for record in db.scan()}
            return records

        async def write_more():
            await compare()
            for n in range(10):
                await asyncio.gather(db.put(f"k{n}", [n, "é"]), db.delete(f"k{n - 3}"), db.commit(add={"n": 1}))
            await db.commit(put={f"big{n}": "x" * 50 for n in range(60)}, delete=["k9"], add={"n": 1})
            await db.commit(put={f"paged{n}": "x" * 50 for n in range(80)})
            await compare()

        await write_more()
        await db.snapshot()
        await write_more()
        lines = "".join(f'{{"key": "i{n}", "value": {n}}}\n' for n in range(100))
        imported = await db.import_file(io.BytesIO(lines.encode()))
        await write_more()
        await db.snapshot()
        await db.gc()
        await write_more()
        await db.rewind(imported.commit + 5)
        await write_more()
        assert {key.split("/")[2] for key in world.bucket.keys("lineages/") if key != "lineages/anchor"} == {
            "segments",
            "attachments",
            "snapshots",
            "parts",
        }

        await db.jobs.submit("build", id="one")
        async with db.lease("deploy") as lease:
            records = await compare()
            assert records[b"\xffleases/lock/deploy"][1] == lease.generation
            assert {b"\xffjobs/id/one", b"\xffjobs/wait/build\x01\x01\x00one"} < records.keys()
        world.bucket.delete("head")
        await aio.recover(node.machine.path, environment=node.env, bucket=world.bucket.client("recovering"))
        assert b"\xfflease-recovery" in await compare()
