"""Large uploads over a slow link, behind a proxy that takes in each body at once. Time here is virtual."""

import asyncio

import pytest
from support.slow_uploads import PART, BurstyLink, ProxiedLink

from bucketlog.bucket.client import BucketClient
from bucketlog.tasks import run_each
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.environment import VirtualEnvironment
from bucketlog_lab.simulation.loop import true_time


@pytest.mark.parametrize("parts", [12, 120])
@pytest.mark.parametrize("bytes_per_s", [500e3, 100e6])
@virtual
async def test_they_waste_at_most_one_and_still_fill_the_link(parts, bytes_per_s):
    link, began = ProxiedLink(bytes_per_s), true_time()
    client = BucketClient(link, VirtualEnvironment(), 30)
    await run_each(range(parts), lambda number: client.create(f"part{number}", PART))
    assert link.sent <= parts + 1
    assert true_time() - began < 1.1 * link.sent * len(PART) / bytes_per_s + 1


@virtual
async def test_many_middling_ones_get_the_time_that_they_need_together():
    link = ProxiedLink(50e3)
    client = BucketClient(link, VirtualEnvironment(), 30)
    await asyncio.gather(*(client.create(f"attachment{number}", bytes(160_000)) for number in range(30)))
    assert link.sent <= 4 * 30


@virtual
async def test_one_that_outlasts_the_timeout_is_read_back_only_once():
    link = BurstyLink(90e3)
    await BucketClient(link, VirtualEnvironment(), 30).create("attachment", PART)
    assert link.downloads == 1
