"""Saves a store that lost `head` and was recovered, twice. Run it with c3467f6, which noted nothing of that."""

import json
import shutil
import tarfile
from pathlib import Path

from bucketlog import aio
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket
from bucketlog_lab.simulation.loop import run
from bucketlog_lab.simulation.world import World


async def write(world, root):
    await (await world.start("away", follow=False)).db.close()
    for start in 0, 30:
        node = await world.start("checkout", follow=False)
        for n in range(start, start + 30):
            await node.db.put(f"key/{n % 10}", n)
            if n == 15:
                await node.db.snapshot()
        await node.db.close()
        world.bucket.delete("head")
        helper = node.machine.new_node()
        await aio.recover(node.machine.path, environment=helper.env, bucket=helper.bucket)
    for key in world.bucket.keys():  # noqa: SIM118
        (path := root / "settled" / "store" / key).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(world.bucket.read(key))
    for name in "away", "checkout":
        shutil.copytree(world.machine(name).path, root / name)
    records = {f"key/{n % 10}": n for n in range(60)}
    (root / "expected.json").write_text(json.dumps({"store": records, "time": world.bucket.time()}))
    with tarfile.open(Path(__file__).with_name("places-1-recovered.tar.gz"), "x:gz") as archive:
        archive.add(root, ".", filter=lambda member: member.replace(uid=0, gid=0, uname="", gname="", deep=False))


if __name__ == "__main__":
    with World(tuning=Tuning(seal_bytes=1500), bucket=VirtualBucket(url="s3://virtual/store")) as world:
        run(write(world, world.folder / "fixture"))
