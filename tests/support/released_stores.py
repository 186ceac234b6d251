"""Opens what each release left, which `compatibility/write_places.py` made."""

import asyncio
import json
import shutil
import tarfile
from contextlib import asynccontextmanager
from pathlib import Path

from compatibility.write_places import SMALL, describe

from bucketlog_lab.simulation.world import World

FORMAT_3 = ["4384079", "186ecad2", "186ecad2-no-wait"]


@asynccontextmanager
async def released(state="settled", format=1):
    with World(tuning=SMALL) as world:
        with tarfile.open(Path(__file__).parents[1] / f"compatibility/places-{format}.tar.gz") as archive:
            archive.extractall(root := world.folder / "fixture", filter="data")
        expected = json.loads((root / "expected.json").read_text())
        world.bucket.is_like_minio = expected.get("is_like_minio", False)
        await asyncio.sleep(expected["time"] + 5 - world.bucket.time())
        for path in sorted((root / state).rglob("*")):
            if path.is_file():
                place, *key = path.relative_to(root / state).parts
                world.bucket.place(f"s3://virtual/{place}").write("/".join(key), path.read_bytes())
        for name in "away", "checkout":
            shutil.copytree(root / name, world.machine(name).path, dirs_exist_ok=True)
        yield world, expected["store"]


async def start_at(world, name, url):
    node = world.machine(name).new_node()
    node.bucket = world.bucket.place(url).client(node.name)
    if not any(node.machine.path.iterdir()):
        await node.run(node.join())
    await node.run(node.open(follow=False))
    return node


async def assert_whole(db, expected, added=()):
    """`added` has the messages of the commits that have been made since."""
    await db.sync()
    found = await describe(db)
    assert [message for _, _, message, _ in found["log"][: len(added)]] == list(added)
    assert found | {"log": found["log"][len(added) :]} == expected
