"""Each change under a trigger's prefix is in the range of exactly one job. Times are virtual."""

import asyncio
import io
import json
from itertools import pairwise
from random import Random

import pytest
from support.job_world import start_runner, until
from support.schedule_world import ScheduleWorld

from bucketlog import InvalidInput, JobDefinition, Trigger, TriggerTerms, aio
from bucketlog.jobs.triggers import lookout
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual

TRIGGER = '[triggers.issues]\nprefix = "issues/"\njob = "reindex"\n'


class Indexer:
    """Its job writes under the prefix, both as it runs and in its result."""

    def __init__(self, folder):
        self.config, self.calls, self.seconds = folder / "bucketlog.toml", [], 0
        self.jobs = {"reindex": JobDefinition(function=self.reindex), "edit": JobDefinition(function=self.edit)}

    async def reindex(self, job):
        self.calls.append(job.args)
        await asyncio.sleep(self.seconds)
        await job.put("issues/~progress", job.id)
        return {"put": {"issues/~index": job.id}}

    async def edit(self, job):
        return {"put": {"issues/by a job": 1}}

    async def apply(self, db, text=TRIGGER, **options):
        self.config.write_text(text)
        return await db.apply(self.jobs, config=self.config, **options)

    async def applied(self, world):
        db = (await world.start("ann", max_staleness=0)).db
        await self.apply(db)
        return db

    async def throw_away(self, world, name, **options):
        node = world.machine(name).new_node()
        await node.run(node.join(on_demand=True))
        await node.run((await node.run(node.open())).work(self.jobs, **options or {"until_idle": True}))
        await node.run(node.db.close())

    @property
    def keys(self):
        return [call["unlisted"] or call["keys"] for call in self.calls]


@pytest.fixture
def indexer(tmp_path):
    return Indexer(tmp_path)


async def assert_covered(db, written):
    """`written` has the key of each commit that must be in one job's range."""
    jobs = await db.jobs.list(name="reindex")
    ranges = sorted((job.args for job in jobs), key=lambda args: args["after"])
    assert all(one["through"] <= other["after"] for one, other in pairwise(ranges))
    within = [sorted({key for at, key in written.items() if it["after"] < at <= it["through"]}) for it in ranges]
    assert all(within) and all(it["keys"] in (keys, None) for it, keys in zip(ranges, within, strict=True))
    assert all(any(it["after"] < at <= it["through"] for it in ranges) for at in written)
    assert {job.state for job in jobs} == {"done"}


@virtual
async def test_a_change_starts_one_job_whose_own_writes_start_none(world, indexer):
    db = (await world.start("ann", max_staleness=0)).db
    await db.put("issues/before", 1)
    await indexer.apply(db)
    for name in "xyz":
        await start_runner(world, name, indexer.jobs)
    await db.put("issues", "issues/")
    await asyncio.sleep(20)
    [before] = await db.triggers.list()
    saved = await db.commit(put={"issues/7": 1, "other": 1}, delete=["issues/before"])
    await until(lambda: indexer.calls, 3)
    await asyncio.sleep(60)
    [job], [after] = await db.jobs.list(), await db.triggers.list()
    about = {"trigger": "issues", "prefix": "issues/", "after": before.cursor, "through": saved.commit}
    assert indexer.calls == [about | {"keys": ["issues/7", "issues/before"], "unlisted": None}]
    assert after == Trigger("issues", "issues/", "reindex", saved.commit, "idle")
    [submission] = [it for it in await db.log(system=True) if it.commit == saved.commit + 1]
    changed = {it.key.partition("jobs/")[2] for it in submission.system_changes}
    assert changed == {"trigger/issues", f"id/{job.id}"}


@virtual
async def test_a_run_by_hand_is_its_own_but_another_job_is_not(world, indexer):
    db = await indexer.applied(world)
    await db.jobs.submit("reindex", "by hand", {"unlisted": "by hand"})
    await indexer.throw_away(world, "first")
    await db.jobs.submit("edit", "reindex@other")
    await indexer.throw_away(world, "second")
    assert indexer.keys == ["by hand", ["issues/by a job"]]


@virtual
async def test_a_jobs_own_import_and_revert_start_none(world, indexer):
    async def reindex(job):
        indexer.calls.append(job.args)
        imported = await runner.db.import_file(io.BytesIO(b'{"key": "issues/new", "value": 1}'), format="jsonl")
        await runner.db.revert(imported.commit)

    db = await indexer.applied(world)
    runner = await start_runner(world, "x", {"reindex": reindex})
    await db.put("issues/1", 1)
    await asyncio.sleep(60)
    assert indexer.keys == [["issues/1"]] and [job.state for job in await db.jobs.list()] == ["done"]


@pytest.mark.parametrize("is_limited", [False, True])
@virtual
async def test_changes_gather_while_its_job_waits_or_runs(world, indexer, is_limited):
    indexer.seconds, indexer.jobs["reindex"] = 30, JobDefinition(function=indexer.reindex, limit=is_limited * 1 or None)
    db = await indexer.applied(world)
    await db.jobs.submit("reindex", "first", {"unlisted": "by hand"})
    await start_runner(world, "x", indexer.jobs, concurrency=5)
    for number in range(20):
        await db.put(f"issues/{number:02}", 1)
        await asyncio.sleep(1.2)
    assert (await db.triggers.list())[0].state == "busy"
    await asyncio.sleep(200)
    assert indexer.keys == ["by hand", ["issues/00"], [f"issues/{number:02}" for number in range(1, 20)]]


@virtual
async def test_large_commits_and_imports_count_only_if_they_reach_the_prefix(world, indexer):
    db = await indexer.applied(world)
    scattered = {f"{letter}/{number}": "x" * 500 for letter in "abcdefghijk" for number in range(50)}
    lines = "".join(json.dumps({"key": f"issues/{number}", "value": 1}) + "\n" for number in range(101))
    for step in (
        db.commit(put=scattered),
        db.commit(put=scattered | {"issues/7": 1}),
        db.import_file(io.BytesIO(lines.encode()), format="jsonl"),
        db.commit(put={f"issues/{letter * 900}": 1 for letter in "abcdefghijklm"}),
    ):
        await indexer.throw_away(world, f"after {(await step).commit}")
    assert indexer.keys == [["issues/7"], "many", "many"]


@virtual
async def test_a_long_range_is_not_listed_and_starts_no_job_unless_it_has_a_change(world, indexer, monkeypatch):
    monkeypatch.setattr(lookout, "_MOST_LISTED_LOG_BYTES", 1000)
    db, noise = await indexer.applied(world), Random(0)
    for key, expected in ("other", []), ("issues/1", ["many"]):
        await db.put(key, 1)
        for number in range(40):
            await db.put(f"other/{number}", noise.randbytes(10_000).hex())
            await asyncio.sleep(1)
        await db.snapshot()
        await indexer.throw_away(world, key.strip("/1"))
        assert indexer.keys == expected


@pytest.mark.parametrize("fault", ["lost_reply", "applied_500", "unsent"])
@virtual
async def test_each_change_is_in_one_range_through_kills_doubtful_writes_and_an_outage(world, indexer, fault):
    db, written, indexer.seconds = await indexer.applied(world), {}, 1
    runners = [await start_runner(world, f"runner {number}", indexer.jobs, ttl=10) for number in range(5)]
    for runner in runners:
        client = runner.machine.name
        world.bucket.inject(fault, "PUT", "head", client=client, when=lambda _: world.bucket.count("PUT") % 3 == 0)
    for number in range(60):
        key = f"issues/{number % 7}"
        written[(await db.put(key, number)).commit] = key
        await asyncio.sleep(number % 5)
        if number % 20 == 3:
            runners.pop(0).crash()
        if number == 30:
            outage = world.bucket.inject("outage")
            await asyncio.sleep(100)
            world.bucket.heal(outage)
    await asyncio.sleep(120)
    await assert_covered(db, written)
    assert len(indexer.calls) > 10


@virtual
async def test_throw_away_runners_alone_see_it_through_behind_one_that_was_killed(world, indexer):
    db, written = await indexer.applied(world), {}
    killed = await start_runner(world, "killed", indexer.jobs)
    await asyncio.sleep(5)
    killed.crash()
    for number, options in enumerate([{"until_idle": True}, {"max_jobs": 1, "idle_timeout": 30}] * 2):
        key = f"issues/{number}"
        written[(await db.put(key, 1)).commit] = key
        if number >= 2:
            await db.snapshot()
        await indexer.throw_away(world, f"brief {number}", **options)
        assert indexer.keys[number:] == [[key]]
    await assert_covered(db, written)


@virtual
async def test_runners_that_come_and_go_read_no_history_and_move_no_cursor(world, indexer):
    db = await indexer.applied(world)
    await start_runner(world, "lasting", indexer.jobs)
    await db.put("other", 1)
    await db.snapshot()
    await asyncio.sleep(10)
    [before] = await db.triggers.list()
    assert before.cursor >= (await db.status()).bucket.snapshot_commit
    await asyncio.gather(*(indexer.throw_away(world, f"brief {number}", idle_timeout=30) for number in range(8)))
    assert (await db.triggers.list(), indexer.calls) == ([before], [])


@virtual
async def test_a_failed_job_keeps_its_range_for_a_retry(world, indexer):
    db = await indexer.applied(world)
    for number in range(2):
        await db.put(f"issues/{number}", 1)
        await db.work({"reindex": JobDefinition(function=fail)}, until_idle=True)
    await db.jobs.retry_many(name="reindex")
    await db.work(indexer.jobs, until_idle=True)
    assert sorted(indexer.keys) == [["issues/0"], ["issues/1"]]


async def fail(job):
    return {"fail": "no", "put": {"issues/~failed": job.id}}


@pytest.mark.parametrize("is_up", [False, True])
@virtual
async def test_a_rewind_is_told(world, indexer, is_up):
    db = await indexer.applied(world)
    saved = await db.put("issues/1", 1)
    await indexer.throw_away(world, "first")
    if is_up:
        await start_runner(world, "x", indexer.jobs)
    rewound = await db.rewind(saved.commit - 1)
    await indexer.throw_away(world, "second")
    await asyncio.sleep(30)
    assert indexer.keys == [["issues/1"], "rewind"]
    assert indexer.calls[1]["after"] < rewound.commit <= indexer.calls[1]["through"]


@virtual
async def test_a_recovery_is_told_and_then_it_goes_on(indexer):
    with ScheduleWorld(tuning=Tuning(max_ttl_s=10)) as world:
        db = await indexer.applied(world)
        await db.put("issues/1", 1)
        await db.close()
        world.bucket.delete("head")
        node = world.machine("ann").nodes[0]
        await aio.recover(node.machine.path, environment=node.env, bucket=node.bucket)
        runner = await start_runner(world, "x", indexer.jobs, ttl=10)
        await until(lambda: indexer.calls)
        await (await world.start("bob")).db.put("issues/2", 1)
        await asyncio.sleep(60)
        assert indexer.keys == ["recover", ["issues/2"]] and not runner.working.done()


@virtual
async def test_history_that_is_erased_unread_is_told(world, indexer, caplog):
    db = await indexer.applied(world)
    await db.put("issues/secret", 1)
    await db.delete("issues/secret")
    await db.snapshot(full=True)
    await db.gc(keep_history=0)
    assert [it.state for it in await db.triggers.list()] == ["history_gone"]
    assert [it.kind for it in (await db.status()).problems] == ["overdue trigger"]
    await indexer.throw_away(world, "first")
    await db.put("issues/1", 1)
    await indexer.throw_away(world, "second")
    assert indexer.keys == ["history_gone", ["issues/1"]] and "cannot tell what changed" in caplog.text


@virtual
async def test_an_erasure_elsewhere_starts_no_job_while_a_runner_follows(world, indexer):
    db = await indexer.applied(world)
    await start_runner(world, "x", indexer.jobs)
    await db.put("other", 1)
    await db.snapshot(full=True)
    await db.gc(keep_history=0)
    await asyncio.sleep(60)
    assert indexer.calls == [] and [it.state for it in await db.triggers.list()] == ["idle"]


@virtual
async def test_expiry_is_a_change(world, indexer):
    db = await indexer.applied(world)
    await indexer.apply(db, TRIGGER + '[prefixes."issues/old/"]\nkeep = "1m"', allow_expiry=True)
    await start_runner(world, "x", indexer.jobs)
    await db.put("issues/old/1", 1)
    await until(lambda: len(indexer.calls) == 2, 600)
    assert indexer.keys == [["issues/old/1"]] * 2 and not (await db.get("issues/old/1")).exists


@virtual
async def test_a_change_that_waits_for_a_runner_is_a_problem(world, indexer):
    db = await indexer.applied(world)
    await asyncio.sleep(100)
    assert (await db.status()).problems == []
    await db.put("issues/1", 1)
    assert ([it.state for it in await db.triggers.list()], (await db.status()).problems) == (["due"], [])
    await asyncio.sleep(100)
    assert [(it.kind, it.subject) for it in (await db.status()).problems] == [("overdue trigger", "issues")]
    await indexer.throw_away(world, "x")
    assert (await db.status()).problems == []


@virtual
async def test_apply_keeps_the_cursor_and_asks_before_it_gives_anything_up(world, indexer):
    db = await indexer.applied(world)
    await db.put("is", 1)
    [wider] = await indexer.apply(db, TRIGGER.replace("issues/", "is"))
    assert (wider.action, wider.after) == ("changed", TriggerTerms("is", "reindex"))
    for text in TRIGGER, "":
        with pytest.raises(InvalidInput, match=r"This would .* the trigger"):
            await indexer.apply(db, text, prune=True)
    assert [it.action for it in await indexer.apply(db, "")] == ["kept"]
    await start_runner(world, "x", indexer.jobs)
    await until(lambda: indexer.calls)
    await indexer.apply(db, "", prune=True, allow_removal=True)
    await db.put("issues/1", 1)
    await asyncio.sleep(30)
    assert (indexer.keys, await db.triggers.list()) == ([["is"]], [])


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ('[triggers.a]\njob = "reindex"', "two settings"),
        (TRIGGER + "delay = 3", "two settings"),
        ("[triggers]\na = 1", "two settings"),
        (TRIGGER.replace('"issues/"', "7"), "prefix"),
        (TRIGGER.replace('"reindex"', '["reindex"]'), "job name"),
        (TRIGGER.replace("reindex", "reindx"), "No job is named 'reindx'"),
        (TRIGGER.replace(".issues", '."a/b"'), "slash"),
        (TRIGGER.replace(".issues", '."a@b"'), "an @"),
    ],
)
@virtual
async def test_a_bad_trigger_is_refused(world, indexer, text, complaint):
    db = (await world.start("ann")).db
    with pytest.raises(InvalidInput, match=rf"\[triggers\..*{complaint}"):
        await indexer.apply(db, text)
    assert db.position.commit == 0


@pytest.mark.parametrize("id", ["reindex@issues/1-2/0-99", "reindex@night@other/1-2"])
@virtual
async def test_another_jobs_write_counts_though_its_id_begins_like_an_own(world, indexer, id):
    """As that of a shard which the job submits, or of a triggered job named `reindex@night`."""
    db = await indexer.applied(world)
    await db.jobs.submit("edit", id)
    await indexer.throw_away(world, "first")
    assert indexer.keys == [["issues/by a job"]]
