"""Large uploads over a slow link, behind a proxy that takes in each body at once. Time here is virtual."""

import asyncio

import pytest

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import DIRECTORY, Fetched, Hint, Stored, Traffic, Unknown
from bucketlog.protocol.names import SPOT_CHECK
from bucketlog.tasks import run_each
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.environment import VirtualEnvironment
from bucketlog_lab.simulation.loop import true_time

PART = bytes(3_500_000)


class ProxiedLink:
    """It passes on even a body whose sender has given up."""

    url = "s3://virtual/store"

    def __init__(self, bytes_per_s):
        self.traffic, self.sent, self._bytes_per_s, self._free_at = Traffic(), 0, bytes_per_s, 0

    async def put(self, key, body, replaces, timeout_s):
        if key == SPOT_CHECK:  # a few bytes, on a connection of their own
            return Stored("etag")
        self.sent += 1
        self._free_at = max(self._free_at, true_time()) + len(body) / self._bytes_per_s
        await asyncio.sleep(min(timeout_s, takes_s := self._free_at - true_time() + 0.2))
        return Stored("etag") if takes_s < timeout_s else Unknown(Hint.FAILED, "timed out", is_timeout=True)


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


class BurstyLink(ProxiedLink):
    """The first upload lands unseen, so the later ones are refused. Downloads move every 2 s."""

    downloads, capabilities = 0, DIRECTORY  # whose ETags prove nothing

    async def put(self, key, body, replaces, timeout_s):
        reply = await super().put(key, body, replaces, timeout_s)
        return Unknown(Hint.RACED, "HTTP 412") if isinstance(reply, Stored) and key != SPOT_CHECK else reply

    async def get(self, key, timeout_s):
        self.downloads += 1
        for _ in range(20):
            await asyncio.sleep(min(2, timeout_s))
            if timeout_s < 2:
                return Unknown(Hint.FAILED, "timed out", is_timeout=True)
            self.traffic.moved_bytes += len(PART) // 20
        return Fetched(PART, "etag", len(PART))


@virtual
async def test_one_that_outlasts_the_timeout_is_read_back_only_once():
    link = BurstyLink(90e3)
    await BucketClient(link, VirtualEnvironment(), 30).create("attachment", PART)
    assert link.downloads == 1
