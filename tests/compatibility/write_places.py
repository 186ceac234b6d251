"""Saves a store with its backup, a place that it has left, two checkouts, and a move that was killed.

    python write_places.py NAME

Run it with the release that is to write them. c3467f6 wrote `1`, and drafts of their formats `2` and `3`. Later
ones are named by their commit. Never rewrite a released one. From cef008b on, the server is like MinIO and the
store has been recovered, so that there are spares, end marks and long commit numbers. If NAME ends in `-no-wait`, the
server is like Amazon S3, and the store does not wait for spares, which only format 3 allowed.
"""

import asyncio
import io
import json
import shutil
import sys
import tarfile
from pathlib import Path

import msgspec

from bucketlog import aio
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket
from bucketlog_lab.simulation.loop import run
from bucketlog_lab.simulation.world import World

FIRST, HOME, BACKUP, NEW = (f"s3://virtual/{name}" for name in ("first", "store", "backup", "new"))
SMALL = Tuning(attachment_bytes=2000, seal_bytes=1500, part_records=100, tail_changes=40, import_commit_bytes=1000)


async def describe(db):
    described = {
        "records": [[record.key, record.value, record.version] async for record in db.scan()],
        "jobs": {job.id: job.state for job in await db.jobs.list()},
        "schedules": [[it.name, it.schedule, it.timezone, it.state, it.next_at] for it in await db.schedules.list()],
        "leases": [[it.kind, it.name, it.generation] for it in await db.leases()],
        "log": [[it.commit, it.kind, it.message, len(it.changes)] async for it in db.log()],
    }
    return msgspec.to_builtins(described)


async def square(job):
    await asyncio.sleep(1000 * (job.id == "running"))
    return {"put": {f"square/{job.id}": job.args**2}}


async def write_history(db):
    lines = "".join(json.dumps({"key": f"imported/{n:03}", "value": {"n": n}}) + "\n" for n in range(300))
    await db.import_file(io.BytesIO(lines.encode()), message="import")
    await db.commit(put={"odd/é😀": "\0\u2028", "odd/big": 10**30, "odd/float": 0.1, "odd/null": None}, message="odd")
    await db.commit(put={f"large/{n:03}": "x" * n for n in range(100)}, message="attachment")
    await db.jobs.submit("square", id="finished", args=12)
    await db.jobs.submit("square", id="raised", args="twelve")
    await db.work({"square": JobDefinition(function=square, share_output=True)}, until_idle=True)
    kept = await db.delete("imported/007")
    await db.put("rewound", True)
    await db.rewind(kept.commit)
    await db.snapshot()
    await db.schedules.apply({"yearly": JobDefinition(function=square, schedule="0 3 1 7 *", timezone="Europe/Paris")})
    for n in range(30):
        await db.commit(put={f"recent/{n:02}": n}, delete=[f"imported/{100 + n}"], add={"count": 1})


def save_places(world, folder):
    for place in world.bucket.places.values():
        for key in place.keys():  # noqa: SIM118
            (path := folder / place.url.rpartition("/")[2] / key).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(place.read(key))


async def write(world, root):
    waits = world.bucket.is_like_minio = not sys.argv[1].endswith("-no-wait")
    away = await world.start("away", follow=False)
    await away.db.put("first", 1)
    await away.db.close()
    owner = await world.start("owner", follow=False)
    await owner.db.move(HOME)
    world.bucket.place(HOME).delete("head")
    helper = owner.machine.new_node()
    await aio.recover(owner.machine.path, environment=helper.env, bucket=world.bucket.place(HOME).client(helper.name))
    await asyncio.sleep(SMALL.max_ttl_s + 1)  # until leases are granted again
    if not waits:
        await owner.db.set_wait_for_spares(False)
    await write_history(owner.db)
    await (await world.start("checkout", follow=False)).db.close()
    await owner.db.jobs.submit("square", id="running", args=7)
    runner, holder = await world.start("runner"), await world.start("holder")
    runner.spawn(runner.db.work({"square": square}, concurrency=1))
    lease = holder.db.lease("deploy")
    await (await holder.run(lease.__aenter__())).put("deployed", True)
    await asyncio.sleep(12)
    await owner.db.jobs.submit("square", id="waiting", args=5)
    await owner.db.backup(BACKUP)
    expected = {"store": await describe(owner.db), "time": world.bucket.time(), "is_like_minio": waits}
    save_places(world, root / "settled")
    for name in "away", "checkout":
        shutil.copytree(world.machine(name).path, root / name)

    world.bucket.place(HOME).on_write = lambda key, _: key == "head" and owner.crash()
    owner.spawn(owner.db.move(NEW))
    await asyncio.sleep(5)
    save_places(world, root / "moving")
    (root / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(Path(__file__).with_name(f"places-{sys.argv[1]}.tar.gz"), "x:gz") as archive:
        archive.add(root, ".", filter=lambda member: member.replace(uid=0, gid=0, uname="", gname="", deep=False))


if __name__ == "__main__":
    sys.tracebacklimit = 0  # or a job's stored output would name the writer's folders
    with World(tuning=msgspec.structs.replace(SMALL, layered_least_bytes=0), bucket=VirtualBucket(url=FIRST)) as world:
        run(write(world, world.folder / "fixture"))
