"""Files of a few pieces, in a virtual store."""

import io

from msgspec.structs import replace
from upkeep_helpers import ON_REQUEST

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
