"""A revert by author or by field undoes only those commits, whatever else is written before or while it runs."""

import asyncio
from contextlib import nullcontext
from itertools import count
from random import Random

import pytest
from support.upkeep import ON_REQUEST, bulk_import, records

from bucketlog import Conflict, HistoryGone, InvalidInput, Unavailable, Unfinished
from bucketlog.history import revert_many
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

ISSUE = {"status": "open", "meta": {"a": 1, "b": 1}}


async def values(db):
    await db.sync()
    return {key: value for key, (value, _) in (await records(db)).items()}


class Stage:
    """The records that `ann` has written are damaged by `bad`, and `undo` is run by an operator on demand."""

    async def start(self, world, start):
        self.world = world
        self.ann, self.bad = [(await world.start(name, follow=False)).db for name in ("ann", "bad")]
        self.before = await self.ann.commit(put=start)
        await self.bad.put("earlier", "sound")
        await self.ann.snapshot()
        await asyncio.sleep(100)
        self.since, self.author = world.bucket.time() - 50, (await self.bad.log(limit=1))[0].author
        await self.restart()
        return self

    async def restart(self):
        self.operator = node = self.world.machine("operator").new_node()
        await node.run(node.join(on_demand=True))
        await node.run(node.open(follow=False, timeout=5))

    def undo(self, **options):
        return self.operator.spawn(self.operator.db.revert(**{"author": self.author, "since": self.since} | options))


@pytest.mark.parametrize("by_field", [False, True])
@virtual
async def test_what_is_put_back_and_what_is_skipped(by_field):
    with World(tuning=ON_REQUEST) as world:
        it = await Stage().start(world, dict.fromkeys(["alone", "beside", "same", "deleted", "twice", "mended"], ISSUE))
        damage = {"status": "BAD", "meta": {"a": None}, "junk": 1}
        await it.bad.commit(
            patch=dict.fromkeys(["alone", "beside", "same", "mended"], damage), delete=["deleted", "twice"]
        )
        await it.ann.delete("twice")
        await bulk_import(it.bad, {"added": 1, "adopted": {"x": 1}})
        await it.ann.commit(patch={"beside": {"meta": {"b": 2}}, "same": {"status": "done"}, "adopted": {"y": 1}})
        await it.ann.put("mended", dict(reversed(ISSUE.items())))
        await it.bad.patch("alone", {"status": "WORSE"})
        damaged = await values(it.ann)
        plan = await it.undo(by_field=by_field, dry_run=True)
        assert await values(it.ann) == damaged and plan.commit is None
        done = await it.undo(by_field=by_field)
        expected = damaged | {"alone": ISSUE, "deleted": ISSUE}
        if by_field:
            expected |= {"beside": ISSUE | {"meta": {"a": 1, "b": 2}}, "same": ISSUE | {"status": "done"}}
        del expected["added"]
        assert await values(it.ann) == expected and expected["earlier"] == "sound"
        assert done.skipped == plan.skipped == ["adopted", *["beside"] * (not by_field), "same", "twice"]
        assert (done.restored, done.deleted, done.undone_commits) == (plan.restored, 1, 3) and done.commits == 1
        again = await it.undo(by_field=by_field)
        assert (again.commit, again.skipped) == (None, done.skipped)


@virtual
async def test_only_a_whole_name_in_that_time_and_prefix_counts(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        for number, author in enumerate(["ci@runner-7", "ci@runner-70", "runner-7", "runner-7"]):
            node = await world.start(f"m{number}", follow=False)
            monkeypatch.setattr(node.env, "author", lambda author=author: author)
            await asyncio.sleep(100)
            await node.db.commit(put={f"a/{number}": 1, f"b/{number}": 1})
        span = {"since": 0, "until": world.bucket.time() - 50}
        with pytest.raises(InvalidInput, match="'ci@runner-70'"):
            await node.db.revert(author="runner", **span)
        assert (await node.db.revert(author="runner-7", prefix="a/", **span)).authors == ["ci@runner-7", "runner-7"]
        assert list(await values(node.db)) == ["a/1", "a/3", "b/0", "b/1", "b/2", "b/3"]
        for wrong in (
            {"author": "a"},
            {"author": "", "since": 0},
            {"commit": 1, "since": 0},
            {"commit": 1, "prefix": "a"},
        ):
            with pytest.raises(InvalidInput):
                await node.db.revert(**wrong)


@virtual
async def test_one_commit_by_field():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await db.put("k", ISSUE)
        mistake = await db.patch("k", {"status": "BAD"})
        await db.patch("k", {"n": 1})
        with pytest.raises(Conflict):
            await db.revert(mistake.commit)
        assert not (await db.revert(mistake.commit, by_field=True)).skipped
        assert await values(db) == {"k": ISSUE | {"n": 1}}


@pytest.mark.parametrize("seed", range(12))
@virtual
async def test_no_other_write_is_lost_beside_busy_editors_though_it_is_killed(seed, monkeypatch):
    monkeypatch.setattr(revert_many, "_MOST_KEYS_AT_ONCE", 8)
    random, start = Random(seed), {f"k/{n:02}": {"status": "open"} for n in range(40)}
    with World(seed, tuning=ON_REQUEST) as world:
        it, expected = await Stage().start(world, start), {key: dict(value) for key, value in start.items()}

        async def edit():
            for number in count():
                key = random.choice(list(start))
                await it.ann.patch(key, {f"n{number}": 1})
                expected[key][f"n{number}"] = 1
                if is_done:
                    return

        is_done = False
        editing = asyncio.create_task(edit())
        for number in range(20):
            await it.bad.commit(patch={key: {"status": number} for key in random.sample(list(start), 5)})
        await asyncio.wait([first := it.undo(by_field=True)], timeout=random.uniform(0, 3))
        if not first.done():
            it.operator.crash()
            await it.restart()
        assert not (await it.undo(by_field=True)).skipped
        is_done = True
        await editing
        assert await values(it.ann) == expected | {"earlier": "sound"}


@virtual
async def test_a_key_that_keeps_changing_is_skipped_and_holds_up_no_other(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        it, write = await Stage().start(world, dict.fromkeys("abcd", ISSUE)), revert_many.RevertMany._write
        await it.bad.commit(patch={key: {"status": "BAD"} for key in "abcd"})

        async def overtaken(*args):
            await it.ann.patch("b", {"at": world.bucket.time()})
            return await write(*args)

        monkeypatch.setattr(revert_many.RevertMany, "_write", overtaken)
        done = await it.undo(by_field=True)
        assert (done.restored, done.skipped) == (3, ["b"])


@pytest.mark.parametrize("to_before", [True, False])
@virtual
async def test_a_rewind_stands(to_before):
    with World(tuning=ON_REQUEST) as world:
        it = await Stage().start(world, {"a": 0, "b": 0})
        first = await it.bad.put("a", "BAD")
        await it.bad.put("b", "BAD")
        await it.bad.rewind(first.commit - to_before)
        await it.bad.put("c", "BAD")
        done = await it.undo()
        assert await values(it.ann) == {"a": 0, "b": 0, "earlier": "sound"}
        assert (done.restored, done.deleted, done.skipped) == (not to_before, 1, [])


@pytest.mark.parametrize("by_field", [False, True])
@pytest.mark.parametrize("first", ["a rewind", "two rewinds", "a repair by hand"])
@virtual
async def test_damage_that_a_rewind_has_brought_back_is_undone(first, by_field):
    with World(tuning=ON_REQUEST) as world:
        it = await Stage().start(world, {"a": 0, "b": 0})
        early = await it.ann.put("c", 1)
        await it.bad.commit(put={"a": "BAD", "new": "BAD"}, delete=["b"])
        last = await it.ann.put("c", 2)
        if first == "a repair by hand":
            await it.ann.commit(put={"a": 0, "b": 0}, delete=["new"])
        else:
            await it.ann.rewind(early.commit)
            await it.bad.put("c", "BAD")
            if first == "two rewinds":
                await it.ann.rewind(it.before.commit)
        await it.ann.rewind(last.commit)
        done = await it.undo(by_field=by_field)
        assert await values(it.ann) == {"a": 0, "b": 0, "c": 2, "earlier": "sound"}
        assert (done.undone_commits, done.skipped) == (1, [])


@pytest.mark.parametrize("seed", range(12))
@virtual
async def test_among_any_rewinds_the_records_become_what_the_others_wrote(seed):
    with World(tuning=ON_REQUEST) as world:
        it, random = await Stage().start(world, {"a": 0, "b": 0}), Random(seed)
        sound = {(await it.ann.sync()).commit: (now := await values(it.ann))}
        for number in range(12):
            if (kind := random.choice(["rewind", "bad", "bad", "ann"])) == "rewind":
                now = sound[to := random.choice(list(sound))]
                saved = await it.ann.rewind(to)
            else:
                await (writer := getattr(it, kind)).sync()
                saved = await writer.put(key := random.choice("abc"), f"{kind} {number}")
                now = now | {key: f"ann {number}"} if kind == "ann" else now
            sound[saved.commit] = now
        await it.undo()
        assert await values(it.ann) == now


@pytest.mark.parametrize("damage", ["v2", {"version": 2}])
@virtual
async def test_by_field_a_later_write_of_the_very_same_value_stands(damage):
    with World(tuning=ON_REQUEST) as world:
        it = await Stage().start(world, {"a": "v1" if damage == "v2" else {"version": 1}})
        await it.bad.put("a", damage)
        await it.ann.put("a", damage)
        assert (await it.undo(by_field=True)).skipped == ["a"]
        assert (await values(it.ann))["a"] == damage


@pytest.mark.parametrize("trouble", ["rewind", "erasure", "outage"])
@virtual
async def test_it_stops_if_it_is_overtaken_between_its_commits(trouble, monkeypatch):
    monkeypatch.setattr(revert_many, "_MOST_KEYS_AT_ONCE", 1)
    with World(tuning=ON_REQUEST) as world:
        it, write = await Stage().start(world, {"a": 0, "secret": "hunter2"}), revert_many.RevertMany._write
        damage = await it.bad.commit(put={"a": "BAD"}, delete=["secret"])

        async def overtaken(self, keys, *args):
            if keys == [b"secret"] and not world.bucket.faults:
                if trouble == "rewind":
                    await it.ann.rewind(damage.commit)
                elif trouble == "erasure":
                    await it.ann.snapshot(full=True)
                    await it.ann.gc(keep_history=0)
                else:
                    world.bucket.inject("outage")
            return await write(self, keys, *args)

        with monkeypatch.context() as patches, pytest.raises(Unfinished, match="at least 1 records"):
            patches.setattr(revert_many.RevertMany, "_write", overtaken)
            await it.undo()
        if trouble == "outage":
            with pytest.raises(Unavailable):
                await it.undo()
        world.bucket.heal()
        assert "secret" not in await values(it.ann)
        with pytest.raises(HistoryGone) if trouble == "erasure" else nullcontext():
            await it.undo()
        assert ("secret" in await values(it.ann)) == (trouble != "erasure")


@virtual
async def test_what_the_author_expired_as_upkeep_stays_gone():
    with World(tuning=ON_REQUEST) as world:
        it = await Stage().start(world, {"old/1": 1})
        (world.machine("ann").path / "bucketlog.toml").write_text('prefixes."old/".keep = "100s"')
        await it.ann.apply(allow_expiry=True)
        await asyncio.sleep(300)
        assert (await it.bad.gc(by_dates=True)).expired == 1
        await it.bad.put("junk", 1)
        assert (await it.undo()).undone_commits == 1 and await values(it.ann) == {"earlier": "sound"}
