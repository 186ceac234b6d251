"""A freeze stops writes to users' records, and nothing else."""

import asyncio

import pytest
from rule_helpers import OPEN, SMALL, WAYS, contents, others, overtaken
from support.expiry import set_keeps
from support.upkeep import at_amazon

from bucketlog import Frozen, InvalidInput
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

UNDOINGS = {
    "delete": lambda db, **force: db.delete("issues/7", **force),
    "delete prefix": lambda db, **force: db.delete_prefix("iss", **force),
    "revert": lambda db, **force: db.revert(2, **force),
    "revert an author": lambda db, **force: db.revert(author="admin", since=0, **force),
    "rewind": lambda db, **force: db.rewind(1, **force),
}


@pytest.mark.parametrize("freeze", [{}, {"prefix": "issues/7"}, {"author": "writer"}], ids=str)
@pytest.mark.parametrize("way", WAYS)
@virtual
async def test_it_holds_against_a_write_that_was_sent_before_it_landed_until_it_ends(way, freeze):
    with World(tuning=SMALL) as world:
        admin, writer = await world.start("admin"), await world.start("writer")
        with pytest.raises(Frozen, match=r"is frozen\. admin froze .*: incident 42"):
            await overtaken(world, writer, WAYS[way](writer.db, OPEN), admin.db.freeze(**freeze, message="incident 42"))
        assert await contents(admin.db) == {}
        await admin.db.unfreeze(**freeze)
        await WAYS[way](writer.db, OPEN)


@pytest.mark.parametrize("count", [0, 30])
@pytest.mark.parametrize("undoing", UNDOINGS)
@virtual
async def test_undoing_passes_only_by_force_and_the_freeze_outlasts_it(undoing, count):
    with World(tuning=SMALL) as world:
        db = (await world.start("admin")).db
        await db.put("first", 1)
        await db.commit(put=others(count) | {"issues/7": OPEN})
        await db.freeze("issues/7")
        before = await contents(db)
        with pytest.raises(Frozen, match="issues/7"):
            await UNDOINGS[undoing](db)
        assert await contents(db) == before
        await UNDOINGS[undoing](db, force=True)
        await db.gc(keep_history=0)
        assert "issues/7" not in await contents(db)
        with pytest.raises(Frozen):
            await db.put("issues/7", OPEN)


@pytest.mark.parametrize("undoing", ["delete prefix", "rewind"])
@pytest.mark.parametrize("is_frozen_first", [False, True])
@virtual
async def test_it_covers_a_record_that_came_after_the_undoing_was_prepared(undoing, is_frozen_first):
    with World(tuning=SMALL) as world:
        admin, writer = await world.start("admin"), await world.start("writer")
        await admin.db.put("first", 1)
        await admin.db.commit(put=others(30))
        if is_frozen_first:
            await admin.db.freeze("issues/7", author="writer")

        async def overtaking():
            await admin.db.put("issues/7", OPEN)
            await admin.db.freeze("issues/7", author="writer")

        with pytest.raises(Frozen, match="issues/7"):
            await overtaken(world, writer, UNDOINGS[undoing](writer.db), overtaking())
        assert len(await contents(admin.db)) == 32


@virtual
async def test_it_binds_only_its_prefix_and_its_author_by_a_whole_name():
    with World() as world:
        nodes = {name: await world.start(name) for name in ("ci@runner-7", "ci@runner-70", "admin")}
        admin = nodes["admin"].db
        await admin.freeze("a/", author="runner-7")
        with pytest.raises(Frozen):
            await nodes["ci@runner-7"].db.put("a/1", 1)
        await nodes["ci@runner-7"].db.put("b/1", 1)
        await nodes["ci@runner-70"].db.put("a/1", 1)
        assert await admin.unfreeze("a/") is None and await admin.unfreeze(author="runner-7") is None
        [problem] = (await admin.status()).problems
        assert (problem.kind, problem.advice) == ("freeze", "`bucketlog unfreeze --author=runner-7 a/` ends that.")
        assert await admin.unfreeze("a/", author="runner-7") and not (await admin.status()).problems
        messages = [commit.message async for commit in admin.log() if commit.message]
        assert messages == [f"{verb} the prefix 'a/' for 'runner-7'" for verb in ("unfreeze", "freeze")]
        with pytest.raises(InvalidInput):  # as from a variable that is not set
            await admin.freeze(author="")


@virtual
async def test_leases_go_on_and_a_refusal_does_not_end_one():
    with World() as world:
        db = (await world.start("a")).db
        await db.freeze()
        async with db.lease("deploy", ttl=3) as lease:
            with pytest.raises(Frozen):
                await lease.put("a", 1)
            await asyncio.sleep(60)
            await db.unfreeze()
            await lease.put("a", 2)


@pytest.mark.parametrize("fault", ["lost_reply", "applied_500", "resent"])
@virtual
async def test_a_write_that_was_saved_before_it_is_never_called_refused(fault):
    with World() as world:
        admin, writer = await world.start("admin"), await world.start("writer")
        world.bucket.inject(fault, "PUT", "head", client="writer", count=1, seconds=1)
        adding = writer.spawn(writer.db.add("n", 1))
        while not await contents(admin.db):
            pass
        await admin.db.freeze()
        assert await adding == 1


@virtual
async def test_expiry_passes_over_frozen_records_until_they_thaw():
    with at_amazon() as world:
        db = (node := await world.start("admin", follow=False)).db
        await set_keeps(node, {"t/": "10s"})
        await db.commit(put={"t/a": 1, "t/held/b": 1, "t/z": 1})
        await db.freeze("t/held/")
        await asyncio.sleep(60)
        assert (await db.gc()).expired == 2 and list(await contents(db)) == ["t/held/b"]
        await db.unfreeze("t/held/")
        assert (await db.gc()).expired == 1


@pytest.mark.parametrize("way", ["judged ahead", "large import"])
@virtual
async def test_a_writer_whose_host_is_renamed_is_judged_ahead_by_the_name_that_the_log_gives_it(way):
    with World(tuning=SMALL) as world:
        node = await world.start("old")
        await node.db.freeze(author="old")
        node.env.name = "new"
        with pytest.raises(Frozen):
            await asyncio.wait_for(WAYS[way](node.db, OPEN), 10)
