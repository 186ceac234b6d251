"""Commits that release 0.2.0 allowed, and that this one would refuse, can still be read."""

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_store_with_a_prefix_delete_past_the_readers_bound_can_be_joined(monkeypatch):
    with World() as world:
        world.tuning = Tuning(large_keys=20)
        db = (await world.start("a", follow=False)).db
        for number in range(100):
            await db.put(f"old/{world.bucket.random.randbytes(2000).hex()}", number)
        await db.commit(delete_prefix=["old/"])
        await db.close()
        for module in "encoding", "pages":  # in place of 256 MiB of keys
            monkeypatch.setattr(f"bucketlog.protocol.{module}.MAX_EXPANDED_BYTES", 300_000)
        assert not await (await world.start("b")).db.scan("old/").count()
