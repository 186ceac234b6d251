"""Commits that release 0.2.0 allowed, and that this one would refuse, can still be read."""

from bucketlog.protocol.pages import Pages
from bucketlog.protocol.records import Writes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def test_a_prefix_delete_past_the_writers_bound_can_be_read(monkeypatch):
    deletions = Writes([b"%04000d" % number for number in range(100)], [None] * 100)
    for module in "encoding", "pages":  # in place of 256 MiB of keys
        monkeypatch.setattr(f"bucketlog.protocol.{module}.MAX_EXPANDED_BYTES", 300_000)
    assert Pages.of(deletions, is_read_by_page=True).whole() == deletions


@virtual
async def test_a_store_with_such_a_commit_can_be_joined(monkeypatch):
    monkeypatch.setattr("bucketlog.protocol.frames.MOST_OUTLINED_KEYS", 50)  # so many keys are always in pages
    with World(tuning=Tuning(large_keys=20)) as world:
        db = (await world.start("a", follow=False)).db
        for number in range(100):
            await db.put(f"old/{world.bucket.random.randbytes(2000).hex()}", number)
        await db.commit(delete_prefix=["old/"])
        await db.close()
        for module in "encoding", "pages":
            monkeypatch.setattr(f"bucketlog.protocol.{module}.MAX_EXPANDED_BYTES", 300_000)
        joined = (await world.start("b")).db
        assert [record async for record in joined.scan("")] == []
