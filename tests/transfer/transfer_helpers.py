import io
import json

from bucketlog import InvalidInput
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import run
from bucketlog_lab.simulation.world import World

# A few lines make several chunks, more runs than are merged at once, and a snapshot.
TINY = Tuning(
    import_commit_bytes=0,
    import_commit_share=0,
    import_chunk_lines=2,
    import_merged_runs=3,
    block_records=3,
    part_records=20,
)


def lines_of(records):
    lines = (json.dumps({"key": key, "value": value}, ensure_ascii=False) + "\n" for key, value in records.items())
    return "".join(lines).encode()


def numbered(count, value="v"):
    """In no order."""
    return {f"k{n * 7919 % count:06d}": [n, value] for n in range(count)}


async def contents(db):
    await db.sync()
    return {record.key: record.value async for record in db.scan()}


def leftovers(checkout):
    return [*checkout.glob(".bucketlog/imports/*"), *checkout.glob(".bucketlog/shelves/*/*.note")]


def imported(source, tuning=None, **options):
    """The store's records afterwards. A refusal must leave no commit and no scratch file."""

    async def story():
        with World(tuning=tuning) as world:
            a = await world.start("a")
            try:
                await a.db.import_file(io.BytesIO(source) if isinstance(source, bytes) else source, **options)
            except InvalidInput:
                assert (await a.db.sync()).commit == 0
                raise
            finally:
                assert leftovers(a.machine.path) == []
            return await contents((await world.start("b")).db)

    return run(story())
