"""Erases a secret, and looks for it in the bucket and on disk."""

import asyncio
import re
from contextlib import suppress

import zstandard
from support.lost_heads import idle
from support.places import BACKUP, THIRD, recover_to, start_at

SECRET = "hunter2-7f3a9c51"


def holds_secret(data):
    """As it stands, or in anything compressed within it."""
    pieces = [data]
    for start in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with suppress(zstandard.ZstdError):
            pieces.append(zstandard.ZstdDecompressor().decompressobj().decompress(data[start.start() :]))
    return any(SECRET.encode() in piece for piece in pieces)


def files_with_secret(folder):
    return [path for path in folder.rglob("*") if path.is_file() and holds_secret(path.read_bytes())]


def objects_with_secret(world):
    return [key for key in world.bucket.keys("") if holds_secret(world.bucket.read(key))]


async def erase(db):
    await db.delete("token")
    await db.snapshot()
    await db.gc(keep_history=0)


async def backed_up(world):
    [a] = await idle(world, "a")
    await a.db.put("token", SECRET)
    await a.db.put("kept", 1)
    await a.db.snapshot()
    await a.run(a.db.backup(BACKUP))
    return a, world.bucket.place(BACKUP)


def holding(place):
    return [key for key, found in place.objects.items() if holds_secret(found.body)]


async def rolled_back_over_an_erasure(world):
    a, _ = await backed_up(world)
    earlier = dict(world.bucket.objects)
    await a.run(erase(a.db))
    await asyncio.sleep(5)
    world.bucket.objects = earlier
    return a


async def leave_a_rehearsal_in(world, backup, is_finished):
    """As releases until 0.4.0 could, by recovering onto it. Gives the rehearsal's folder."""
    rehearser, drill = await start_at(world, "rehearser", backup.url, follow=False), world.bucket.place(THIRD)
    folder = f"lineages/{(await recover_to(rehearser, THIRD, force=True)).lineage}/"
    await (await start_at(world, "rehearser", THIRD, follow=False)).db.put("rehearsed", 1)
    for key in drill.keys(folder):
        if is_finished or not ("/segments/" in key or key.endswith("opened")):
            backup.write(key, drill.read(key))
    drill.objects.clear()
    return folder


async def held_at_its_parts(world, member, work):
    upload = world.bucket.inject("hold", "PUT", "lineages/", client=member.name, when=lambda key: "/parts/" in key)
    working = member.spawn(work)
    await upload.reached()
    return working, upload


UNTIL_DUE_S = 17 * 60


async def erased_before_a_late_upload(world):
    """The eraser, and the key of the manifest that it kept."""
    a, b = await idle(world, "a", "b")
    await a.db.commit(put={"token": SECRET, "kept": 1})
    upload = world.bucket.inject("hold", "PUT", client="b", when=lambda key: "/parts/" in key)
    b.spawn(b.db.snapshot())
    await upload.reached()
    b.crash()
    await erase(a.db)
    world.bucket.heal()
    assert holding(world.bucket)
    [manifest] = [key for key in world.bucket.objects if "/snapshots/" in key]
    return a, manifest
