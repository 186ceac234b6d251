"""A narrow link whose connections take long turns, behind a proxy that takes in each upload at once."""

import asyncio
from random import Random

import pytest
from bucket.test_upload_window import PART, BurstyLink
from copies.places import BACKUP
from lease_stage import take
from writer.test_starved_transactions import repeat

from bucketlog import Unavailable
from bucketlog.bucket.client import BucketClient as PatientClient
from bucketlog.bucket.interface import CREATE, Fetched, Hint, Unknown
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.bucket import BucketClient
from bucketlog_lab.simulation.environment import VirtualEnvironment
from bucketlog_lab.simulation.world import World

TURN_BYTES, HEADER_BYTES = 65_536, 500


@pytest.fixture
def world():
    with World() as world:
        yield world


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


@virtual
async def test_a_backup_is_not_refused_for_its_own_upload(world, monkeypatch):
    a = await world.start("a", follow=False)
    saved = await a.db.commit(put=records_of(1))
    put_behind_the_link(monkeypatch, lambda client: client.url == BACKUP)
    assert (await a.run(a.db.backup(BACKUP))).commit == saved.commit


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


@virtual
async def test_reading_back_a_large_write_does_not_cost_its_writer_a_lease(world, monkeypatch):
    attachment = {"client": "far", "when": lambda key: "/attachments/" in key}
    # As after a slow upload: an earlier try has landed, and the others still hold up the first reads.
    world.bucket.inject("resent", "PUT", count=1, **attachment)
    reads = world.bucket.inject("latency", "GET", seconds=6, count=3, **attachment)
    is_kept = await keeps_its_lease_through_a_large_write(world, monkeypatch, 1, up_bytes_per_s=10e6)
    assert reads.fired or is_kept
    assert is_kept, "only the holder's downloads of its own write were on its link"


@virtual
async def test_a_swap_finds_its_own_upload_though_the_first_read_of_it_times_out():
    class StillFull(BurstyLink):
        is_full = True

        async def get(self, key, timeout_s):
            if not self.is_full:
                return await super().get(key, timeout_s)
            await asyncio.sleep(timeout_s)
            self.is_full = False
            return Unknown(Hint.FAILED, "timed out", is_timeout=True)

    assert await PatientClient(StillFull(90e3), VirtualEnvironment(), 30).swap("part", PART, CREATE) is None


@virtual
async def test_a_swap_gives_that_read_a_whole_timeout_though_the_upload_has_spent_its_own():
    link = BurstyLink(90e3)
    assert await PatientClient(link, VirtualEnvironment(), 30).swap("part", PART, CREATE) is None
    assert link.downloads == 1


@virtual
async def test_another_large_object_of_that_name_and_size_is_not_taken_for_the_upload(world):
    client = PatientClient(world.bucket.client(), VirtualEnvironment(), 5)
    assert client.bucket.capabilities.md5_etags
    world.bucket.write("part", b"x" * len(PART))
    with pytest.raises(Unavailable, match="412"):
        await client.create("part", PART)


@virtual
async def test_uploading_a_large_write_does_not_cost_its_writer_a_lease(world, monkeypatch):
    is_kept = await keeps_its_lease_through_a_large_write(world, monkeypatch, 0.5, up_bytes_per_s=15_000)
    assert is_kept, "only the holder's uploads of its own write were on its link"
