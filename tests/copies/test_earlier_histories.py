"""A backup keeps the history that its store's setting asks for, whatever the store has dropped."""

import asyncio
from random import Random

import pytest
from support.erasures import SECRET, backed_up, erase, holding
from support.places import BACKUP, NEW, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, records

from bucketlog import Error, HistoryGone, Unfinished
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def records_at(db, commit):
    return {record.key: record.value async for record in db.scan(at=commit)}


async def token_at(db, commit):
    return (await db.get_many(["token"], at=commit))[0].value


async def back_up_beside_erased(node):
    with pytest.raises(Unfinished, match="--follow-erasures"):
        await node.db.backup(BACKUP)


@virtual
async def test_every_commit_that_a_backup_had_outlives_erasures_until_it_follows_them():
    with World(tuning=ON_REQUEST) as world:
        a, backup = await backed_up(world)
        early, states = await start_at(world, "early", BACKUP, follow=False), {}
        for turn in range(3):
            for value in "small", Random(turn).randbytes(200_000).hex(), SECRET:
                await fill(a.db, 15, prefix=f"turn {turn}")
                commit = (await a.db.put("token", value)).commit
                states[commit] = await records_at(a.db, commit)
            await (back_up_beside_erased(a) if turn else a.db.backup(BACKUP))
            unseen = (await a.db.put("never backed up", turn)).commit
            await erase(a.db)
            await back_up_beside_erased(a)
        for reader in early, await start_at(world, "late", BACKUP, follow=False):
            assert await records(reader.db) == await records(a.db)
            assert {commit: await records_at(reader.db, commit) for commit in states} == states
            assert await token_at(reader.db, max(states)) == SECRET
            with pytest.raises(HistoryGone, match=f"to {max(states)}, with --at"):
                await records_at(reader.db, unseen)
            await reader.db.verify(bucket=True)
        await a.db.backup(BACKUP, follow_erasures=True)
        assert not holding(backup) and not backup.keys("lineages/earlier/")
        await a.db.backup(BACKUP)


@pytest.mark.parametrize("keep_history", [0, 60])
@virtual
async def test_it_lets_them_go_once_the_stores_setting_would(keep_history):
    with World(tuning=ON_REQUEST) as world:
        a, backup = await backed_up(world)
        await a.db.gc(keep_history=3000, remember=True)
        await a.db.delete("token")
        await a.db.snapshot(full=True)
        await asyncio.sleep(100)
        await a.db.gc(keep_history=keep_history)
        for _ in range(2):
            await (a.db.backup(BACKUP) if keep_history else back_up_beside_erased(a))
            assert await token_at((await start_at(world, "c", BACKUP, follow=False)).db, 1) == SECRET
            await asyncio.sleep(2500)
        await a.db.backup(BACKUP)
        assert not holding(backup) and not backup.keys("lineages/earlier/")


@virtual
async def test_a_backup_that_fails_at_any_write_loses_no_erased_history():
    with World(tuning=ON_REQUEST) as world:
        a, backup = await backed_up(world)
        await erase(a.db)
        before, db, writes = dict(backup.objects), (await world.start("b", follow=False, timeout=2)).db, []
        for allowed in range(100):
            backup.objects, writes[:] = dict(before), []
            backup.may_write = lambda _, key, allowed=allowed: writes.append(key) or len(writes) <= allowed
            with pytest.raises(Error) as failure:
                await db.backup(BACKUP)
            backup.may_write = None
            await back_up_beside_erased(a)
            reader = await start_at(world, f"reader{allowed}", BACKUP, follow=False)
            assert await token_at(reader.db, 1) == SECRET
            if failure.type is Unfinished:
                break
        assert 2 < allowed < 99


@pytest.mark.parametrize("way", ["move onto it", "recovery from it", "backup of it"])
@virtual
async def test_erased_history_goes_no_further_than_the_backup(way):
    with World(tuning=ON_REQUEST) as world:
        a, _ = await backed_up(world)
        await erase(a.db)
        await back_up_beside_erased(a)
        reader, url = await start_at(world, "reader", BACKUP, follow=False), BACKUP if "move" in way else NEW
        if "move" in way:
            await a.db.move(url)
        elif "recovery" in way:
            world.bucket.objects.clear()
            await recover_to(reader, url)
        else:
            await reader.db.backup(url)
        assert not holding(world.bucket.place(url)) and not world.bucket.place(url).keys("lineages/earlier/")
        db = (await start_at(world, "c", url)).db
        assert list(await records(db)) == ["kept"]
        with pytest.raises(HistoryGone):
            await token_at(db, 1)
