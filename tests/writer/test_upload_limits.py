"""A server, or a proxy before it, that refuses uploads above some size. Time here is virtual."""

import asyncio
from random import Random

import pytest

from bucketlog import InvalidInput
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.bucket import BucketClient
from bucketlog_lab.simulation.world import World

MIB = 1 << 20


@pytest.fixture
def refuse_above(monkeypatch):
    def install(limit, times=-1):
        real = BucketClient.put

        async def put(self, key, body, **options):
            nonlocal times
            if len(body) <= limit or not times:
                return await real(self, key, body, **options)
            times -= 1
            await asyncio.sleep(0.05)
            return Unknown(Hint.FAILED, "HTTP 413", 413, refused_bytes=len(body))

        monkeypatch.setattr(BucketClient, "put", put)

    return install


@pytest.mark.parametrize(("limit", "size"), [(MIB, 4000), (MIB, 60_000), (MIB // 4, 4000)])
@pytest.mark.parametrize("writers", [1, 3])
@pytest.mark.parametrize("seed", range(2))
@virtual
async def test_small_writes_are_saved_however_many_are_made_at_once(refuse_above, seed, writers, limit, size):
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        nodes, random = [await world.start(f"w{n}") for n in range(writers)], Random(seed)
        refuse_above(limit)
        records = {f"k{n}": random.randbytes(size // 2).hex() for n in range(8 * limit // size)}
        await asyncio.gather(*(nodes[n % writers].db.put(*record) for n, record in enumerate(records.items())))
        assert {record.key: record.value async for record in (await world.start("reader")).db.scan()} == records


@virtual
async def test_a_large_write_is_refused_for_good_and_holds_up_no_other(refuse_above):
    with World() as world:
        db = (await world.start("a")).db
        refuse_above(MIB // 4)
        large, small = db.put("large", Random(0).randbytes(400_000).hex()), db.put("small", 1)
        refusal, _ = await asyncio.gather(large, small, return_exceptions=True)
        assert isinstance(refusal, InvalidInput) and "413" in str(refusal) and "Raise the limit" in str(refusal)
        assert [record.key async for record in db.scan()] == ["small"]


@virtual
async def test_one_refusal_fails_no_write(refuse_above):
    with World() as world:
        db, value = (await world.start("a")).db, Random(0).randbytes(400_000).hex()
        refuse_above(MIB // 4, times=1)
        await db.put("large", value)
        assert (await db.get("large")).value == value


@virtual
async def test_a_job_whose_result_is_too_large_fails_and_its_runner_goes_on(refuse_above):
    async def run(job):
        return {"put": {job.id: Random(0).randbytes(job.args).hex()}}

    with World() as world:
        db = (await world.start("a")).db
        refuse_above(MIB // 4)
        await db.jobs.submit("job", "large", 400_000)
        await db.jobs.submit("job", "next", 10)
        await asyncio.wait_for(db.work({"job": run}, until_idle=True), 300)
        large = await db.jobs.show("large")
        assert (large.state, (await db.jobs.show("next")).state) == ("failed", "done")
        assert "413" in large.attempts[-1].error
