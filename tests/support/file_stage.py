"""Files of a few pieces, in a virtual store."""

import asyncio
import io

from msgspec.structs import replace
from support.upkeep import ON_REQUEST, recover, standing_still

from bucketlog.protocol.names import FILES

TUNING = replace(ON_REQUEST, file_piece_bytes=100)
SECRET, OTHER = b"a secret that is in every piece. " * 10, bytes(range(250))


def on_disk(world, data):
    (path := world.folder / f"file of {len(data)}").write_bytes(data)
    return path


async def put(db, key, data, **options):
    return (await db.put_file(key, io.BytesIO(data), **options)).commit


async def fetched(db, key, **options):
    await db.sync()
    return stream.getvalue() if await db.get_file(key, stream := io.BytesIO(), missing_ok=True, **options) else None


def holds_secret(place):
    return any(b"a secret" in place.read(key) for key in place.keys(FILES))


async def erase(db):
    await db.snapshot()
    await db.gc(keep_history=0)


async def recover_from_before_a_collection(world, hold):
    """The checkout is from before a file's deletion, and the bucket is rolled back under a paused collector."""
    a, b = await world.start("a", follow=False), await world.start("b", follow=False)
    await put(a.db, "f", SECRET)
    before = dict(world.bucket.objects)
    await a.db.put("k", 1)
    await b.db.delete("f")
    collecting = b.spawn(erase(b.db))
    await hold.reached()
    with standing_still(b):
        world.bucket.objects = before
        await recover(a, discard=True)
    hold.release()
    await asyncio.gather(collecting, return_exceptions=True)
    return await fetched((await world.start("c")).db, "f")
