"""`retire` closes only a failover's former home, and every write that was saved there is in the store or the export."""

import asyncio
import io
import json
from contextlib import suppress
from itertools import count

import pytest
from msgspec.structs import replace
from support.places import BACKUP, FAR, HOME, NEW, THIRD, contents, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, records, until

from bucketlog import DiskError, Error, InvalidInput, LeaseLost, NotLive, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

FAILOVER = {"force": True, "failover": True}


async def fail_over(world, endpoint=None, **options):
    """From a backup. Gives a writer at the old place, and a checkout of the new one."""
    old = await world.start("old", follow=False)
    await old.db.commit(put={"kept": 0, "doomed": 0})
    await old.db.backup(BACKUP)
    await recover_to(await start_at(world, "rescuer", BACKUP, follow=False), NEW, endpoint=endpoint, **FAILOVER)
    return old, await start_at(world, "new", NEW, endpoint, follow=False, **options)


def exported(done):
    with open(done.file) as file:
        return [json.loads(line) for line in file]


def changes(done):
    return [(line["key"], line["value"]) for line in exported(done) if "key" in line]


async def warnings(node):
    return list((await node.db.status()).unretired.values())


@pytest.mark.parametrize("endpoint", [None, FAR])
@virtual
async def test_it_shows_closes_exports_and_ends_the_warning(endpoint):
    with World(tuning=ON_REQUEST) as world:
        old, new = await fail_over(world, endpoint)
        first = await old.db.commit(put={"a": {"n": 1}}, delete=["doomed"], message="late")
        await old.db.jobs.submit("deploy", "deploy-7")
        await asyncio.sleep(100)
        server = {"endpoint": world.bucket.endpoint} if endpoint else {}
        (warning,) = await warnings(new)
        assert warning == f"bucketlog retire {HOME}" + f" --endpoint {world.bucket.endpoint}" * bool(endpoint)
        if endpoint:
            with pytest.raises(InvalidInput, match="--endpoint"):
                await new.db.retire(HOME)
        before = contents(world.bucket)
        plan = await new.db.retire(HOME, dry_run=True, **server)
        assert (plan.stranded_commits, plan.dry_run, contents(world.bucket)) == (2, True, before)
        assert 99 < plan.newest_age_s < 105
        done = await new.db.retire(HOME, **server)
        assert sorted(changes(done), key=str) == [("a", {"n": 1}), ("doomed", None)]
        assert (exported(done)[0]["commit"], exported(done)[0]["message"]) == (first.commit, "late")
        assert "jobs/id/deploy-7" in [line.get("system_key") for line in exported(done)]
        assert open_places(world) == [NEW] and await warnings(new) == []
        assert b"late" not in world.bucket.read("head") and len(world.bucket.read("head")) < 300
        with pytest.raises(Error):
            await old.db.put("too late", 1)
        assert (await new.db.retire(HOME, **server)).outcome == "retired" and len(changes(done)) == 2
        assert (await new.db.log(limit=1))[0].message == f"retire {HOME}"
        assert await records(new.db) == {"kept": (0, 1), "doomed": (0, 1)}


@pytest.mark.parametrize("options", [{"force": True}, {"failover": True}, {**FAILOVER, "rehearsal": True}])
@virtual
async def test_a_forced_recovery_must_say_what_it_is(options):
    with World(tuning=ON_REQUEST) as world:
        node = await world.start("a", follow=False)
        with pytest.raises(InvalidInput, match=r"--failover.*--rehearsal"):
            await recover_to(node, NEW, **{"rehearsal": False} | options)
        assert open_places(world) == [HOME]


@virtual
async def test_a_rehearsal_neither_warns_of_nor_retires_its_original_or_that_ones_former_home():
    with World(tuning=ON_REQUEST) as world:
        _, new = await fail_over(world)
        await recover_to(await start_at(world, "drill", NEW, follow=False), THIRD, force=True, rehearsal=True)
        drill = await start_at(world, "joiner", THIRD, follow=False)
        assert await warnings(drill) == [] and await warnings(new)
        for url in HOME, NEW:
            with pytest.raises(InvalidInput, match="rehearsal"):
                await drill.db.retire(url, force=True)
        with pytest.raises(InvalidInput, match=f"still needs `bucketlog retire {HOME}`"):
            await new.db.retire(THIRD)
        assert len(open_places(world)) == 3


@pytest.mark.parametrize("occupant", ["another store", "a rehearsal", "a backup", "nothing"])
@virtual
async def test_what_has_taken_the_old_place_is_left_alone_and_can_be_forgotten(occupant):
    with World(tuning=ON_REQUEST) as world:
        _, new = await fail_over(world)
        world.bucket.objects.clear()
        if occupant == "another store":
            node = world.machine("stranger").new_node()
            await node.run(aio.init(HOME, node.machine.path, environment=node.env, bucket=node.bucket))
        elif occupant == "a rehearsal":
            await recover_to(await start_at(world, "drill", NEW, follow=False), HOME, force=True)
        elif occupant == "a backup":
            await new.db.backup(HOME)
        before = contents(world.bucket)
        with pytest.raises(NotLive, match="--force"):
            await new.db.retire(HOME)
        assert await warnings(new)
        assert (await new.db.retire(HOME, force=True)).outcome == "forgotten"
        assert contents(world.bucket) == before and await warnings(new) == []


@virtual
async def test_a_second_failover_cannot_close_the_first():
    with World(tuning=ON_REQUEST) as world:
        _, new = await fail_over(world)
        await recover_to(await start_at(world, "late", BACKUP, follow=False), THIRD, **FAILOVER)
        await new.db.retire(HOME)
        with pytest.raises(NotLive, match=f"gone on at {NEW}"):
            await (await start_at(world, "rival", THIRD, follow=False)).db.retire(HOME)
        assert sorted(open_places(world)) == sorted([NEW, THIRD])


@pytest.mark.parametrize("mover", ["old", "new"])
@virtual
async def test_either_store_may_have_moved(mover):
    with World(tuning=ON_REQUEST) as world:
        old, new = await fail_over(world)
        await (old if mover == "old" else new).db.move(THIRD)
        await old.db.put("a", 1)
        assert changes(await new.db.retire(HOME)) == [("a", 1)]
        assert open_places(world) == [NEW if mover == "old" else THIRD] and await warnings(new) == []


@virtual
async def test_the_warning_outlasts_a_rewind_an_erasure_and_a_recovery():
    with World(tuning=ON_REQUEST) as world:
        old, new = await fail_over(world)
        await old.db.put("a", 1)
        await new.db.rewind((await new.db.put("undone", 1)).commit - 1)
        await new.db.snapshot()
        await new.db.gc(keep_history=0)
        del world.bucket.place(NEW).objects["head"]
        await recover_to(new, None)
        new = await start_at(world, "joiner", NEW, follow=False)
        assert await warnings(new) and changes(await new.db.retire(HOME)) == [("a", 1)]


async def keep_writing(node, saved):
    with suppress(Error):
        for number in count():
            await node.db.put(key := f"{node.name}/{number}", number)
            saved[key] = number


@pytest.mark.parametrize("killed_after_s", [None, *(step / 4 for step in range(1, 16))])
@virtual
async def test_no_write_is_lost_beside_busy_writers_though_it_is_killed(killed_after_s):
    with World(seed=int(4 * (killed_after_s or 0))) as world:
        _, new = await fail_over(world, FAR)
        saved, writers = {}, [await world.start(f"w{n}") for n in range(4)]
        writing = [node.spawn(keep_writing(node, saved)) for node in writers]
        await until(lambda: len(saved) > 20)
        first = new.spawn(new.db.retire(HOME, endpoint=world.bucket.endpoint, output=(path := new.machine.path / "x")))
        await asyncio.wait([first], timeout=killed_after_s)
        if not first.done():
            new.crash()
            new = await start_at(world, "new", NEW, FAR, follow=False)
            await new.db.retire(HOME, endpoint=world.bucket.endpoint, output=path)
        await asyncio.wait(writing)
        found = {line["key"]: line["value"] for line in map(json.loads, path.read_text().splitlines()) if "key" in line}
        assert saved.items() <= found.items() and open_places(world) == [NEW] and await warnings(new) == []


@virtual
async def test_it_closes_a_place_whose_writers_win_every_race():
    with World() as world:
        _, new = await fail_over(world)
        saved, writers = {}, [await world.start(f"w{n}") for n in range(6)]
        writing = [node.spawn(keep_writing(node, saved)) for node in writers]
        world.bucket.inject("latency", client=new.name, seconds=0.3)
        done = await new.db.retire(HOME)
        await asyncio.wait(writing)
        assert len(saved) > 100 and saved.items() <= dict(changes(done)).items()


@virtual
async def test_it_waits_through_an_outage_on_demand():
    with World(tuning=ON_REQUEST) as world:
        old, _ = await fail_over(world)
        await old.db.put("a", 1)
        node = world.machine("laptop").new_node()
        node.bucket = world.bucket.place(NEW).client(node.name)
        await node.run(node.join(on_demand=True))
        await node.run(node.open(follow=False, timeout=5))
        world.bucket.may_write = lambda *_: False
        with pytest.raises(Error):
            await node.db.retire(HOME)
        retiring = node.spawn(node.db.retire(HOME, wait=True))
        await asyncio.sleep(600)
        assert not retiring.done() and await warnings(node)
        world.bucket.may_write = None
        assert changes(await retiring) == [("a", 1)]


@virtual
async def test_a_holder_at_the_old_place_loses_its_lease():
    with World() as world:
        _, new = await fail_over(world, FAR)
        holder = await world.start("holder")
        with pytest.raises(LeaseLost):
            async with holder.db.lease("deploy", ttl=30) as lease:
                await new.db.retire(HOME, endpoint=world.bucket.endpoint)
                await asyncio.sleep(31)
                lease.check()


@virtual
async def test_large_commits_imports_and_rewinds_are_exported():
    with World(tuning=replace(ON_REQUEST, import_commit_bytes=0, import_commit_share=0)) as world:
        old, new = await fail_over(world)
        large = {f"large/{n}": "x" * 200 + str(n) for n in range(3000)}
        imported = {f"imported/{n:05d}": n for n in range(3000)}
        await old.db.commit(put=large)
        lines = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in imported.items())
        await old.db.import_file(io.BytesIO(lines.encode()), "jsonl")
        await old.db.rewind((await old.db.put("undone", 1)).commit - 1)
        done = await new.db.retire(HOME)
        assert dict(changes(done)) == large | imported | {"undone": 1} and done.stranded_commits == 4
        assert list(dict.fromkeys(line["kind"] for line in exported(done))) == ["commit", "import", "rewind"]


@virtual
async def test_commits_whose_history_was_erased_there_are_exported_by_what_they_left():
    with World(tuning=ON_REQUEST) as world:
        old, new = await fail_over(world)
        await old.db.commit(put={"a": 1, "secret": "hunter2"})
        await old.db.commit(delete=["secret", "doomed"])
        await old.db.snapshot()
        await old.db.gc(keep_history=0)
        await old.db.put("b", 2)
        assert changes(await new.db.retire(HOME)) == [("a", 1), ("doomed", None), ("b", 2)]


@pytest.mark.parametrize("by", ["an erasure", "a recovery"])
@virtual
async def test_a_rewind_is_exported_and_counted_though_its_history_was_dropped_there(by):
    with World(tuning=ON_REQUEST) as world:
        old = await world.start("old", follow=False)
        first = await old.db.put("a", 1)
        await old.db.put("a", 2)
        await recover_to(await world.start("rescuer", follow=False), NEW, **FAILOVER)
        await old.db.rewind(first.commit)
        await old.db.put("b", 3)
        if by == "a recovery":
            world.bucket.delete("head")
            await recover_to(old, None)
        else:
            await old.db.snapshot()
            await old.db.gc(keep_history=0)
        done = await (await start_at(world, "new", NEW, follow=False)).db.retire(HOME)
        assert (exported(done)[0]["kind"], exported(done)[0]["went_back_to"]) == ("rewind", first.commit)
        assert changes(done) == [("b", 3)] and 2 <= done.stranded_commits < 10


@pytest.mark.parametrize("goes_on", [False, True])
@virtual
async def test_an_old_place_that_comes_back_behind_strands_only_what_it_takes_then(goes_on):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await a.db.put("early", 0)
        earlier = dict(world.bucket.objects)
        for number in range(3):
            await a.db.put("kept", number)
        await recover_to(a, NEW, **FAILOVER)
        world.bucket.objects = earlier
        late = [(f"late/{number}", number) for number in range(5 * goes_on)]
        writer = await world.start("writer", follow=False)
        for key, value in late:
            await writer.db.put(key, value)
        done = await (await start_at(world, "new", NEW, follow=False)).db.retire(HOME)
        assert changes(done) == late and done.stranded_commits == len(late)


@virtual
async def test_a_head_that_was_put_back_is_refused_until_it_is_recovered():
    with World(tuning=ON_REQUEST) as world:
        old, new = await fail_over(world)
        head = world.bucket.read("head")
        await old.db.put("a", 1)
        world.bucket.write("head", head)
        with pytest.raises(NotLive, match="put back"):
            await new.db.retire(HOME)
        await recover_to(old, None)
        assert changes(await new.db.retire(HOME)) == [("a", 1)]


@virtual
async def test_writes_are_exported_though_head_is_put_back_under_the_closing_swap():
    with World(tuning=ON_REQUEST) as world:
        old, new = await fail_over(world)
        await old.db.put("a", 1)
        head, closing = world.bucket.read("head"), world.bucket.inject("hold", "PUT", "head", client=new.name, count=1)
        retiring = new.spawn(new.db.retire(HOME))
        await closing.reached()
        await old.db.put("b", 2)
        await old.db.put("c", 3)
        world.bucket.write("head", head)
        world.bucket.heal()
        assert changes(await retiring) == [("a", 1), ("b", 2), ("c", 3)]


@virtual
async def test_a_file_that_cannot_be_written_closes_nothing():
    with World(tuning=ON_REQUEST) as world:
        old, new = await fail_over(world)
        with pytest.raises(DiskError):
            await new.db.retire(HOME, output=new.machine.path / "no" / "such" / "file")
        await old.db.put("a", 1)


@pytest.mark.parametrize("real_store", ["has moved back", "was failed over in place", "is behind a forwarding address"])
@virtual
async def test_a_mistaken_failover_never_retires_the_store_of_another(real_store):
    with World(tuning=ON_REQUEST) as world:
        old, new = await fail_over(world) if "in place" not in real_store else await fail_over_in_place(world)
        source = BACKUP
        if "forwarding" in real_store:  # its numbers then pass the first failover's, whose address looks like a move's
            await asyncio.sleep(10)
            world.bucket.delete("head")
            await recover_to(old, None)
            source = HOME
        await recover_to(await start_at(world, "late", source, follow=False), THIRD, **FAILOVER)
        if "in place" not in real_store:
            await new.db.retire(HOME)
        if "moved back" in real_store:
            await new.db.move(HOME)
        with pytest.raises(NotLive, match="Another"):
            await (await start_at(world, "rival", THIRD, follow=False)).db.retire(HOME)
        assert await new.db.put("still the store", 1)


async def fail_over_in_place(world):
    old = await world.start("old", follow=False)
    await old.db.put("kept", 0)
    await old.db.backup(BACKUP)
    world.bucket.delete("head")
    await recover_to(old, HOME, **FAILOVER)
    return old, await start_at(world, "new", HOME, follow=False)
