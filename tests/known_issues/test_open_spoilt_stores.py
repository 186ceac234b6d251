"""Open bugs in stores to which release 0.2.0 made a commit that this one would not."""

from compatibility.test_repeated_keys import with_repeated_key
from open_bugs import expect_no, open_bug

from bucketlog import Conflict
from bucketlog.protocol.pages import Pages
from bucketlog_lab.simulation import virtual


@open_bug("apis-10")
@virtual
async def test_a_store_takes_a_snapshot_though_an_older_release_overwrote_a_repeated_key(world, monkeypatch):
    with monkeypatch.context() as older_release:
        older_release.setattr(Pages, "_repeats_a_key", lambda _: False)
        async with await with_repeated_key(world, older_release) as db:
            await db.put("k00007", "later")
    db = (await world.start("b", follow=False)).db
    with expect_no(Conflict, "kept spoiling the snapshot"):
        await db.snapshot(full=True)
