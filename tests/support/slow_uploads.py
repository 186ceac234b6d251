"""Slow and bursty links behind a proxy that takes in each upload at once."""

import asyncio
from random import Random

import pytest
from support.busy_transactions import repeat
from support.lease_stage import take

from bucketlog import Unavailable
from bucketlog.bucket.interface import DIRECTORY, Fetched, Hint, Stored, Traffic, Unknown
from bucketlog.protocol.names import SPOT_CHECK
from bucketlog_lab.simulation import true_time
from bucketlog_lab.simulation.bucket import BucketClient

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


class BurstyLink(ProxiedLink):
    """The first upload lands unseen, so the later ones are refused. Downloads move every 2 s."""

    downloads, capabilities = 0, DIRECTORY  # whose ETags prove nothing

    async def put(self, key, body, replaces, timeout_s):
        reply = await super().put(key, body, replaces, timeout_s)
        return Unknown(Hint.RACED, "HTTP 412") if isinstance(reply, Stored) and key != SPOT_CHECK else reply

    async def get(self, key, timeout_s, unless_etag=None):
        self.downloads += 1
        for _ in range(20):
            await asyncio.sleep(min(2, timeout_s))
            if timeout_s < 2:
                return Unknown(Hint.FAILED, "timed out", is_timeout=True)
            self.traffic.moved_bytes += len(PART) // 20
        return Fetched(PART, "etag", len(PART))


TURN_BYTES, HEADER_BYTES = 65_536, 500


class Lane:
    """One direction of the link."""

    def __init__(self, bytes_per_s):
        self.bytes_per_s, self.free_at = bytes_per_s, 0.0

    async def turns(self, body_bytes):
        for left in range(HEADER_BYTES + body_bytes, 0, -TURN_BYTES):
            size = min(left, TURN_BYTES)
            self.free_at = max(self.free_at, true_time()) + size / self.bytes_per_s
            await asyncio.sleep(self.free_at - true_time())
            yield size


def put_behind_the_link(monkeypatch, is_far, up_bytes_per_s=30_000, down_bytes_per_s=30_000):
    """A request times out after a silence. Its upload goes on even then."""
    send, up, down = BucketClient._send, Lane(up_bytes_per_s), Lane(down_bytes_per_s)

    async def send_in_turns(client, method, key, timeout_s, effect, size=0, cost=1):
        async def pass_on():
            async for _ in up.turns(size):
                pass
            return await send(client, method, key, timeout_s, effect, size, cost)

        if not is_far(client):
            return await send(client, method, key, timeout_s, effect, size, cost)
        first_at, is_slow = None, False
        try:
            async with asyncio.timeout(timeout_s) as silence:
                reply = await asyncio.shield(pass_on())
                async for moved in down.turns(len(reply.body) if isinstance(reply, Fetched) else 0):
                    silence.reschedule(asyncio.get_running_loop().time() + timeout_s)
                    first_at = first_at or true_time()
                    if true_time() - first_at > 1:  # `Traffic` counts only slow transfers
                        client.traffic.under_way += not is_slow
                        client.traffic.moved_bytes += moved
                        is_slow = True
                return reply
        except TimeoutError:
            return Unknown(Hint.FAILED, "no answer in time", is_timeout=True)
        finally:
            client.traffic.under_way -= is_slow
            client.traffic.ended += is_slow

    monkeypatch.setattr(BucketClient, "_send", send_in_turns)


def records_of(megabytes):
    return {f"r/{n}": Random(n).randbytes(10_000).hex() for n in range(int(megabytes * 100))}


async def keeps_its_lease_through_a_large_write(world, monkeypatch, megabytes, **rates):
    near, far = await world.start("near"), await world.start("far")
    repeat(near, lambda db, n: db.put("n", n), 2)
    put_behind_the_link(monkeypatch, lambda client: client.name == "far", **rates)
    lease = await take(far)
    writing = far.spawn(far.db.commit(put=records_of(megabytes)))
    async with asyncio.timeout(900):
        while not (lease.is_lost or writing.done()):
            await asyncio.wait([writing], timeout=1)
    return not lease.is_lost and writing.result().commit > 0


async def require_a_lease_kept_through_a_read_back(world, monkeypatch):
    attachment = {"client": "far", "when": lambda key: "/attachments/" in key}
    # As after a slow upload: an earlier try has landed, and the others still hold up the first reads.
    world.bucket.inject("resent", "PUT", count=1, **attachment)
    reads = world.bucket.inject("latency", "GET", seconds=6, count=3, **attachment)
    is_kept = await keeps_its_lease_through_a_large_write(world, monkeypatch, 1, up_bytes_per_s=10e6)
    assert reads.fired or is_kept
    assert is_kept, "only the holder's downloads of its own write were on its link"


BODY = Random(0).randbytes(500_000)


async def seconds_to_give_up(world, timeout_s, method="PUT", prefix=""):
    """Of a large put, whose upload is the first request to hang."""
    a = await world.start("a", follow=False, timeout=timeout_s)
    await a.db.put("small", 1)
    hangs = world.bucket.inject("hang", "PUT", "lineages/", when=lambda key: "/attachments/" in key)
    putting, began_at = a.spawn(a.db.put("large", BODY.hex())), true_time()
    while not hangs.fired:
        await asyncio.sleep(0.1)
    world.bucket.inject("hang", method, prefix)
    with pytest.raises(Unavailable):
        await putting
    return true_time() - began_at
