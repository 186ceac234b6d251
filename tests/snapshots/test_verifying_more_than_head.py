"""`verify --bucket` also checks the objects that `head` does not name."""

import pytest
from support.upkeep import ON_REQUEST, fill, spares_in

from bucketlog import Corrupt, JobDefinition
from bucketlog.protocol.names import TRAIL
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def failing(job):
    raise RuntimeError("said")


def flip_a_bit(world, key):
    data = bytearray(world.bucket.read(key))
    data[len(data) // 2] ^= 1
    world.bucket.write(key, bytes(data))


@pytest.mark.parametrize("harm", [flip_a_bit, lambda world, key: world.bucket.delete(key)], ids=["damaged", "lost"])
@virtual
async def test_a_jobs_output(harm):
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await db.jobs.submit("job", id="one")
        await db.work({"job": JobDefinition(function=failing, share_output=True, attempts=1)}, ttl=3, until_idle=True)
        await db.verify(bucket=True)
        harm(world, *world.bucket.keys("output/"))
        with pytest.raises(Corrupt, match=r"(?s)output of job 'one'.*job delete") as raised:
            await db.verify(bucket=True)
        assert "--keep-history" not in str(raised.value)
        await db.jobs.delete("one")
        await db.verify(bucket=True)


@pytest.mark.parametrize("kind", ["trail", "spare"])
@virtual
async def test_what_a_recovery_would_need(kind):
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db

        async def repair():
            await db.snapshot(full=True)
            await db.gc(keep_history=0)
            await db.verify(bucket=True)

        await fill(db, 3)
        await repair()
        await fill(db, 1)
        flip_a_bit(world, key := TRAIL if kind == "trail" else max(spares_in(world.bucket)))
        with pytest.raises(Corrupt, match=f"{key} is damaged"):
            await db.verify(bucket=True)
        await repair()
