"""A revert undoes one commit, and never what someone else has written."""

import asyncio
from random import Random

import pytest
from support.noted import noted_on
from support.upkeep import ON_REQUEST, bulk_import, cut_off_after_a_swap, fill, joined_records, records

from bucketlog import Conflict, HistoryGone, InvalidInput, LeaseLost, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.history import differences, revert
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def values(db):
    return {key: value for key, (value, _) in (await records(db)).items()}


@pytest.mark.parametrize("kind", ["commit", "attachment", "import"])
@virtual
async def test_a_revert_puts_back_one_commits_records_and_keeps_later_ones(kind):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        await a.db.commit(put={"same": 0, "replaced": {"n": 1}, "deleted": None})
        await a.db.snapshot()
        await fill(a.db, 20)
        before = await values(a.db)
        put = {"same": 0, "replaced": 2, "added": "x" * (3000 if kind == "attachment" else 1)}
        if kind == "import":
            mistake = await bulk_import(a.db, put)
        else:
            mistake = (await a.db.commit(put=put, delete=["deleted", "never"])).commit
        later = await a.db.commit(put={"later": 1, "same": 5})
        restored = 1 if kind == "import" else 2

        plan = await b.db.revert(mistake, dry_run=True)
        assert (plan.commit, plan.restored, plan.deleted, plan.commits) == (None, restored, 1, 0)
        assert (await b.db.sync()).commit == later.commit
        done = await b.db.revert(mistake)
        assert (done.commit, done.restored, done.deleted, done.skipped) == (later.commit + 1, restored, 1, [])
        assert await values(a.db) == before | {"later": 1, "same": 5}
        [entry] = await a.db.log(limit=1)
        assert (entry.author, entry.message, entry.kind) == ("b", f"revert commit {mistake}", "commit")
        assert done.lineage == later.lineage and await joined_records(world) == await records(a.db)


@virtual
async def test_keys_changed_since_stop_it_unless_they_are_skipped():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await db.commit(put=dict.fromkeys("abcde", 0))
        mistake = (await db.commit(put=dict.fromkeys("abcd", 1), delete=["e"])).commit
        last = await db.commit(put={"a": 2, "c": 0, "e": 2}, delete=["b"])
        for dry_run in True, False:
            with pytest.raises(Conflict, match="'a', 'b', 'c', 'e'") as refusal:
                await db.revert(mistake, dry_run=dry_run)
            assert (refusal.value.key, refusal.value.keys) == ("a", ["a", "b", "c", "e"])
        assert (await db.sync()).commit == last.commit
        done = await db.revert(mistake, skip_changed=True, message="oops")
        assert (done.restored, done.skipped) == (1, ["a", "b", "c", "e"])
        assert await values(db) == {"a": 2, "c": 0, "d": 0, "e": 2}
        assert (await db.revert(mistake, skip_changed=True)).commit is None


@virtual
async def test_commits_can_be_reverted_newest_first_and_a_revert_can_be_reverted():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        commits = [(await db.put("k", n)).commit for n in range(3)]
        for commit in reversed(commits):
            done = await db.revert(commit)
        assert await values(db) == {}
        await db.revert(done.commit)
        assert await values(db) == {"k": 0}


@pytest.mark.parametrize("size", [1, 3000])
@pytest.mark.parametrize("is_sealed", [False, True])
@virtual
async def test_a_key_that_someone_has_written_again_to_the_same_effect_is_theirs(size, is_sealed):
    with World(tuning=ON_REQUEST) as world:
        a, b = (await world.start("a")).db, (await world.start("b")).db
        gone, flags = ["p/deleted", "p/came and went", "p/untouched"], ["flag", "imported", "same", "untouched"]
        await a.commit(put=dict.fromkeys(gone + flags, False))
        mistake = await a.commit(delete_prefix=["p/"], put=dict.fromkeys(flags, True))
        padding = {"padding": "x" * size}
        await b.commit(put={"flag": False, "p/came and went": 1} | padding, delete=["p/deleted"])
        await bulk_import(b, {"imported": True})
        await b.commit(put={"flag": True, "same": True} | padding, delete=["p/came and went"])
        await b.revert((await b.put("imported", 5)).commit)
        if is_sealed:
            await fill(b, 40)
            await b.keep_up()
        theirs = ["flag", "imported", "p/came and went", "p/deleted", "same"]
        with pytest.raises(Conflict) as refusal:
            await a.revert(mistake.commit)
        assert refusal.value.keys == theirs
        assert (await a.revert(mistake.commit, skip_changed=True)).skipped == theirs
        assert [(await a.get(key)).value for key in gone + flags] == [None, None, False, True, True, True, False]


@pytest.mark.parametrize("skip_changed", [False, True])
@pytest.mark.parametrize("moment", ["before it is prepared", "while its swap is on the way", "by an import"])
@virtual
async def test_a_deletion_that_gets_in_just_before_it_stands_and_the_key_never_shows(monkeypatch, moment, skip_changed):
    with World(tuning=ON_REQUEST) as world:
        node, b = await world.start("a"), (await world.start("b")).db
        a = node.db
        await a.commit(put={"p/ours": 1, "p/theirs": 1})
        mistake = await a.commit(delete_prefix=["p/"])
        owner, name = (node.bucket, "put") if "swap" in moment else (a._checkout, "commit")
        send = getattr(owner, name)

        async def after_a_rival(*args, **options):
            if name == "commit" or args[0] == "head":
                monkeypatch.undo()
                if "import" in moment:
                    await bulk_import(b, {"p/theirs": 2})
                await b.delete("p/theirs")
            return await send(*args, **options)

        monkeypatch.setattr(owner, name, after_a_rival)
        if skip_changed:
            done = await a.revert(mistake.commit, skip_changed=True)
            assert (done.restored, done.skipped, await values(a)) == (1, ["p/theirs"], {"p/ours": 1})
        else:
            with pytest.raises(Conflict) as refusal:
                await a.revert(mistake.commit)
            assert (refusal.value.keys, await values(a)) == (["p/theirs"], {})
        assert (await a.sync()).commit == mistake.commit + 1 + ("import" in moment) + skip_changed


@pytest.mark.parametrize("seed", range(12))
@virtual
async def test_a_write_stands_until_it_is_reverted_or_rewound(seed):
    """The model names the write that the key's state comes from, after each commit."""
    with World(tuning=ON_REQUEST) as world:
        db, random = (await world.start("a")).db, Random(seed)
        states, rewinds = [(0, None)], set()
        while len(states) < 40:
            past = random.randrange(max(1, len(states) - 5), len(states)) if states[1:] else 0
            if not past or (dice := random.random()) < 0.3:
                value = random.choice([None, 1, 2])
                await (db.put("k", value) if value else db.delete("k"))
                states.append((len(states), value))
            elif dice < 0.4:
                rewinds.add((await db.rewind(past)).commit)
                states.append(states[past])
            elif past not in rewinds and states[past][1] != states[past - 1][1]:
                done = await db.revert(past, skip_changed=True, message="any")
                is_first_hand = states[past][0] == past
                assert done.skipped if states[-1] != states[past] else done.commit or not is_first_hand
                if done.commit:
                    states.append(states[past - 1])
            assert ((record := await db.get("k")).commit, record.value) == (len(states) - 1, states[-1][1])


@virtual
async def test_a_revert_names_the_jobs_that_its_commit_submitted():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        old = await db.jobs.submit("job", "old")
        saved = await db.commit(put={"k": 1}, submit=[{"name": "job", "id": id} for id in ("new", "old")])
        await db.jobs.cancel("old")
        retried = await db.jobs.retry("old")
        for commit, jobs in (old.commit, ["old"]), (saved.commit, ["new"]), (retried.commit, []):
            assert (await db.revert(commit, dry_run=True)).jobs == (await db.revert(commit)).jobs == jobs
        assert (await db.log(limit=1))[0].system_changes == []


@virtual
async def test_leases_jobs_rewinds_and_collected_commits_are_not_reverted():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        first = await db.commit(put={"k": 1}, submit=[{"name": "job", "id": "job"}])
        async with db.lease("deploy", ttl=5) as lease:
            assert (await db.revert(lease.generation)).commit is None
            assert (await db.revert(first.commit)).deleted == 1
        assert (await db.jobs.show("job")).state == "pending"
        rewound = await db.rewind(first.commit)
        with pytest.raises(InvalidInput, match=f"rewind --to {rewound.commit - 1}"):
            await db.revert(rewound.commit)
        for commit in 0, 99, -1, "1":
            with pytest.raises(InvalidInput):
                await db.revert(commit)
        await db.gc(keep_history=0)
        with pytest.raises(HistoryGone):
            await db.revert(first.commit)


@virtual
async def test_a_revert_under_a_lost_lease_writes_nothing():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        saved = await a.db.put("k", 1)

        async def revert_late():
            async with a.db.lease("deploy", ttl=3):
                world.bucket.inject("internal", client="a")
                await asyncio.sleep(10)
                world.bucket.heal()
                await a.db.revert(saved.commit)

        with pytest.raises(LeaseLost):
            await a.run(revert_late())
        assert await values(a.db) == {"k": 1}


@pytest.mark.parametrize("skip_changed", [False, True])
@pytest.mark.parametrize("races", [1, 3, 30])
@virtual
async def test_a_write_that_gets_in_just_before_it_is_never_undone(races, skip_changed, monkeypatch):
    monkeypatch.setattr(revert, "_SMALLEST_PIECE", 2)
    with World(tuning=ON_REQUEST) as world:
        a, b, random = await world.start("a"), await world.start("b"), Random(races)
        keys, theirs = [f"k/{n:03d}" for n in range(300)], {}
        await a.db.commit(put=dict.fromkeys(keys, "old"))
        mistake = await a.db.commit(put=dict.fromkeys(keys, "wrong"))

        async def commit_after_a_rival(request, fences, large, commit=a.db._checkout.commit):
            if len(theirs) < races:
                await b.db.put(key := random.choice(keys), "theirs")
                theirs[key] = "theirs"
            return await commit(request, fences, large=large)

        monkeypatch.setattr(a.db._checkout, "commit", commit_after_a_rival)
        if skip_changed:
            done = await a.db.revert(mistake.commit, skip_changed=True)
            assert (done.commits == 1) == (races == 1)
            assert done.restored + len(done.skipped) == 300 and theirs.keys() >= set(done.skipped)
        else:
            with pytest.raises(Conflict) as refusal:
                await a.db.revert(mistake.commit)
            assert refusal.value.keys == list(theirs)
        assert await values(a.db) == dict.fromkeys(keys, "old" if skip_changed else "wrong") | theirs


@virtual
async def test_too_many_keys_for_one_commit_are_all_checked_first_and_can_be_finished_later(monkeypatch):
    monkeypatch.setattr(differences, "MAX_COMMIT_RECORDS", 30)
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await db.put("k/000", "old")
        mistake = await bulk_import(db, {f"k/{n:03d}": n for n in range(100)})
        last = await db.put("k/099", "theirs")
        with pytest.raises(Conflict):
            await db.revert(mistake)
        assert (await db.sync()).commit == last.commit

        async def commit_once(request, fences, large, commit=db._checkout.commit):
            if db.position.commit > last.commit:
                raise Unavailable("down")
            return await commit(request, fences, large=large)

        with monkeypatch.context() as outage:
            outage.setattr(db._checkout, "commit", commit_once)
            with pytest.raises(Unfinished, match="put back 30 records"):
                await db.revert(mistake, skip_changed=True)
        done = await db.revert(mistake, skip_changed=True)
        assert (done.deleted, done.commits) == (69, 3)
        assert await values(db) == {"k/000": "old", "k/099": "theirs"}


@pytest.mark.parametrize(
    ("keys", "step", "raised"), [(30, 1, OutcomeUnknown), (50, 1, Unfinished), (50, 2, Unfinished)]
)
@virtual
async def test_an_unknown_step_is_not_taken_for_the_whole_revert(monkeypatch, keys, step, raised):
    monkeypatch.setattr(differences, "MAX_COMMIT_RECORDS", 30)
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        mistake = await bulk_import(db, {f"k/{n:03d}": n for n in range(keys)})
        with cut_off_after_a_swap(world, skip=step - 1), pytest.raises(raised) as stopped:
            await db.revert(mistake)
        assert [(await db.outcome(id)).saved for id in noted_on(stopped.value)] == [True] * step
        assert "bucketlog outcome" not in str(getattr(stopped.value, "__notes__", ""))
        await db.revert(mistake, skip_changed=True)
        assert await values(db) == {}


@pytest.mark.parametrize("moment", ["between steps", "as a step is sent"])
@virtual
async def test_a_rewind_stops_the_steps(monkeypatch, moment):
    monkeypatch.setattr(differences, "MAX_COMMIT_RECORDS", 30)
    with World(tuning=ON_REQUEST) as world:
        a, b = (await world.start("a")).db, (await world.start("b")).db
        imported = {f"k/{n:03d}": n for n in range(50)}
        mistake, steps = await bulk_import(a, imported), []

        async def commit_beside_a_rewind(request, fences, large, commit=a._checkout.commit):
            if len(steps) == 1 and moment == "as a step is sent":
                steps.append(await b.rewind(mistake))
            steps.append(decision := await commit(request, fences, large=large))
            if len(steps) == 1 and moment == "between steps":
                await b.rewind(mistake)
            return decision

        with monkeypatch.context() as race:
            race.setattr(a._checkout, "commit", commit_beside_a_rewind)
            with pytest.raises(Unfinished, match="rewound"):
                await a.revert(mistake)
        assert await values(b) == imported
        await a.revert(mistake, skip_changed=True)
        assert await values(b) == {}


@pytest.mark.parametrize("newer", [{"a": 0, "z": 1}, {"a": 0, "z": "x" * 3000}, {"a": 0}])
@pytest.mark.parametrize("is_sealed", [False, True])
@virtual
async def test_commits_are_reverted_newest_first_though_the_newer_repeated_a_value(newer, is_sealed):
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await db.commit(put={"a": 10, "z": "y" * 3000})
        mistake, failed_fix = await db.commit(put={"a": 0}), await db.commit(put=newer)
        await fill(db, 40 * is_sealed)
        await db.revert(failed_fix.commit)
        assert (await db.get("a")).version == failed_fix.commit
        await fill(db, 40 * is_sealed)
        await db.keep_up()
        await db.revert(mistake.commit)
        assert [(await db.get(key)).value for key in "az"] == [10, "y" * 3000]


@pytest.mark.parametrize("seed", range(12))
@virtual
async def test_a_repeated_value_stands_until_its_own_commit_is_reverted(seed):
    """Every commit writes `k` as it is, and changes a key of its own. The model names the write to `k` that stands."""
    with World(tuning=ON_REQUEST) as world:
        db, random = (await world.start("a")).db, Random(seed)
        await db.put("k", 1)
        sources, setters = [0, 1], set()
        while (commit := len(sources)) < 30:
            if commit == 2 or random.random() < 0.2:
                await db.commit(put={"k": 1, f"own/{commit}": 1})
                sources.append(commit)
                setters.add(commit)
            elif (await db.revert(past := random.randrange(max(2, commit - 4), commit), skip_changed=True)).commit:
                is_undone = past in setters and sources[past] == sources[-1]
                sources.append(sources[past - 1] if is_undone else sources[-1])
                setters |= {commit} if is_undone else set()
            assert (await db.revert(1, skip_changed=True, dry_run=True)).deleted == (sources[-1] == 1)


@virtual
async def test_a_revert_that_skips_every_changed_key_still_undoes_its_repeated_values():
    with World() as world:
        db = (await world.start("a")).db
        bad = await db.put("repeated", "bad")
        second = await db.commit(put={"repeated": "bad", "changed": 1})
        await db.put("changed", 2)
        assert (await db.revert(second.commit, skip_changed=True)).skipped == ["changed"]
        await db.revert(bad.commit)
        assert not await db.get("repeated")
