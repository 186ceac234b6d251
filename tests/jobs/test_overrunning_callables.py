"""An async job that blocks its loop past its timeout saves nothing, however briefly it overran."""

import asyncio
import time

import pytest
from support.job_world import outcomes

import bucketlog
from bucketlog import JobDefinition, aio


@pytest.mark.parametrize("writes", [False, True])
def test_a_job_that_blocks_the_loop_past_its_timeout_saves_nothing(url, tmp_path, writes):
    async def scenario():
        async def job(_):
            time.sleep(1.1)
            if writes:
                await db.put("write", 1)
            return {"put": {"result": 1}}

        async with aio.open(tmp_path, max_staleness=0) as db:
            await db.jobs.submit("job", "one")
            await db.work({"job": JobDefinition(function=job, timeout=1)}, until_idle=True)
            assert outcomes(await db.jobs.show("one")) == ["timeout"]
            assert not ((await db.get("write")).exists or (await db.get("result")).exists)

    bucketlog.init(url, tmp_path)
    asyncio.run(scenario())
