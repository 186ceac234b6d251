"""Open bugs in which a large upload is waited for too long, or not for long enough."""

import pytest
from open_bugs import expect, expect_no, open_bug
from support.slow_uploads import BODY, ProxiedLink, seconds_to_give_up

from bucketlog import Unavailable
from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.environment import VirtualEnvironment


@open_bug("hazel-03")
@pytest.mark.parametrize(("method", "prefix"), [(None, ""), ("PUT", "lineages/")])
@virtual
async def test_a_large_put_keeps_to_its_timeout_whatever_hangs(world, method, prefix):
    expect((took_s := await seconds_to_give_up(world, 30, method, prefix)) < 35, f"it took {took_s:.0f} s")


@open_bug("sluice-01")
@virtual
async def test_an_upload_gets_through_a_proxy_of_15_kb_a_second():
    with expect_no(Unavailable):
        await BucketClient(ProxiedLink(15_000), VirtualEnvironment(), 30).create("large", BODY)


@open_bug("olive-04")
@virtual
async def test_an_upload_gets_through_a_server_that_stores_one_put_at_a_time():
    class Serial(ProxiedLink):
        async def put(self, key, body, replaces, timeout_s):
            return await super().put("queued", body, replaces, timeout_s)

        async def get(self, key, **_):
            return Fetched(b"h", "etag", 1)

    with expect_no(Unavailable):
        await BucketClient(Serial(25_000), VirtualEnvironment(), 30).create("large", BODY)
