"""Conditions and edits of lists are judged where the commit lands, whoever makes its round."""

import asyncio
from statistics import mean

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST

from bucketlog import Conflict, InvalidInput, OutcomeUnknown, Unavailable
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World

FREE = [("status", "==", "open"), ("assignee", "missing")]
ISSUE = {"status": "open", "labels": ["ci"]}


async def claim(node, key="issues/7", **options):
    try:
        return bool(await node.db.patch(key, {"assignee": node.name}, where=FREE, **options))
    except Conflict as conflict:
        assert conflict.key == key and '["assignee","missing"]' in str(conflict)
        return False


async def timed(work):
    began = true_time()
    return await work, true_time() - began


@virtual
async def test_of_twelve_editors_one_wins_each_issue_in_the_time_of_a_plain_patch():
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        nodes, plain_s, claim_s = [await world.start(f"editor{n}") for n in range(12)], [], []
        await nodes[0].db.commit(put={f"issues/{n}": ISSUE for n in range(30)})
        for key in (f"issues/{n}" for n in range(30)):
            labelling = (node.spawn(timed(node.db.patch(key, {node.name: 1}))) for node in nodes)
            plain_s += [seconds for _, seconds in await asyncio.gather(*labelling)]
            claiming = (node.spawn(timed(claim(node, key))) for node in nodes)
            have_won, seconds = zip(*await asyncio.gather(*claiming), strict=True)
            claim_s += seconds
            await nodes[0].db.sync()
            winners = [node.name for node, has_won in zip(nodes, have_won, strict=True) if has_won]
            assert winners == [(await nodes[0].db.get(key)).value["assignee"]]
        assert mean(claim_s) <= 1.2 * mean(plain_s)


@pytest.mark.parametrize("padding", [0, 3000, 30_000], ids=["in the round", "judged ahead", "patched ahead"])
@virtual
async def test_every_label_is_kept_and_one_claim_wins_however_large_the_record(padding):
    with World(tuning=replace(ON_REQUEST, large_bytes=20_000)) as world:
        nodes = [await world.start(f"editor{n}") for n in range(5)]
        await nodes[0].db.put("issues/7", ISSUE | {"padding": [0] * (padding // 2)})
        edits = ({"append": {"labels": node.name}, "remove": {"labels": "ci"}} for node in nodes)
        labelling = [node.spawn(node.db.patch("issues/7", **edit)) for node, edit in zip(nodes, edits, strict=True)]
        assert sum(await asyncio.gather(*(node.spawn(claim(node)) for node in nodes))) == 1
        await asyncio.gather(*labelling)
        with pytest.raises(Conflict, match="other than a list"):
            await nodes[0].db.patch("issues/7", {"x": 1}, append={"status": 1})
        issue = (await nodes[0].db.get("issues/7")).value
        assert sorted(issue["labels"]) == [node.name for node in nodes] and "x" not in issue


@pytest.mark.parametrize("fault", ["lost_reply", "applied_500", "resent", "late_write"])
@virtual
async def test_a_claim_that_is_sent_again_does_not_lose_to_itself(fault):
    with World() as world:
        node = await world.start("a")
        await node.db.put("issues/7", ISSUE)
        world.bucket.inject(fault, "PUT", "head", count=1, seconds=1)
        assert await claim(node, append={"labels": "taken"})
        assert (await node.db.get("issues/7")).value["labels"] == ["ci", "taken"]


@pytest.mark.parametrize("after_s", [0.01, 0.05, 0.1, 0.2])
@virtual
async def test_a_claim_whose_process_is_killed_lands_whole_or_not_at_all(after_s):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        doomed, other = await world.start("doomed"), await world.start("other")
        await other.db.put("issues/7", ISSUE)
        doomed.spawn(claim(doomed, append={"labels": doomed.name}))
        await asyncio.sleep(after_s)
        doomed.crash()
        winner = other if await claim(other, append={"labels": other.name}) else doomed
        await asyncio.sleep(60)
        assert (await other.db.get("issues/7")).value == ISSUE | {
            "labels": ["ci", winner.name],
            "assignee": winner.name,
        }


@virtual
async def test_on_demand_a_record_that_cannot_be_fetched_is_not_missing():
    with World(tuning=ON_REQUEST) as world:
        full = await world.start("full", follow=False)
        await full.db.commit(put={f"issues/{n}": ISSUE | {"assignee": "ann"} for n in range(500)})
        await full.db.snapshot()
        await (node := world.machine("laptop").new_node()).run(node.join(on_demand=True))
        await node.run(node.open(follow=False, timeout=5))
        world.bucket.inject("missing", "GET", f"lineages/{node.db.position.lineage}/parts/")
        with pytest.raises((Unavailable, OutcomeUnknown)):
            await node.db.patch("issues/7", {"assignee": "me"}, where=[("assignee", "missing")])
        with pytest.raises(Unavailable):
            await node.db.scan("issues/", where=[("assignee", "missing")])
        world.bucket.heal()
        assert not await claim(node)


@virtual
async def test_a_condition_sees_a_rewind_an_expiry_and_an_erasure():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b", follow=False)
        opened = await a.db.put("issues/7", ISSUE)
        assert await claim(a)
        await a.db.rewind(opened.commit)
        await b.db.sync()
        assert await claim(b) and not await claim(a)
        (a.machine.path / "bucketlog.toml").write_text('prefixes."issues/".keep = "100s"')
        await a.db.apply(allow_expiry=True)
        await asyncio.sleep(300)
        assert (await a.db.gc(by_dates=True)).expired == 1
        with pytest.raises(Conflict, match="it exists"):
            await b.db.patch("issues/7", append={"labels": "bug"}, where=[("t", "missing")], if_exists=True)
        with pytest.raises(Conflict):
            await b.db.patch("issues/7", {}, where=[("password", "==", "hunter2")])
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        assert not any(b"hunter2" in world.bucket.read(key) for key in world.bucket.keys())  # noqa: SIM118


@virtual
async def test_a_jobs_result_and_a_commit_that_submits_take_them():
    with World() as world:
        db = (await world.start("a")).db
        await db.put("issues/7", ISSUE)
        result = {"patch": {"issues/7": {"assignee": "bot"}}, "where": {"issues/7": FREE}}
        await db.commit(append={"issues/7": {"labels": "bug"}}, exists=["issues/7"], submit=[{"name": "triage"}] * 2)
        with pytest.raises(Conflict):
            await db.commit(exists=["issues/8"], submit=[{"name": "triage"}])

        async def triage(job):
            return result

        report = await db.work({"triage": triage}, until_idle=True)
        assert (report.done, report.failed) == (1, 1)
        assert (await db.get("issues/7")).value == ISSUE | {"labels": ["ci", "bug"], "assignee": "bot"}


@pytest.mark.parametrize(
    "changes",
    [
        {"append": {"k": ["bug"]}},
        {"append": {"k": {"": 1}}},
        {"append": {"k": {"l": {1, 2}}}},
        {"append": {"k": {".".join("a" * 300): 1}}},
        {"append": {"k": {"l": 1}}, "put": {"k": 1}},
        {"where": {"k": ("a", "==", 1)}},
        {"where": {"k": [("a", "==")]}},
        {"where": {"k": [("a", "missing", False)]}},
        {"where": {"k": [("a", "~", 1)]}},
        {"where": {"k": [("a", "==", n) for n in range(33)]}},
        {"where": [("a", "==", 1)]},
        {"exists": "k"},
    ],
)
@virtual
async def test_a_malformed_one_is_refused_at_the_call(changes):
    with World() as world:
        with pytest.raises(InvalidInput):
            await (db := (await world.start("a")).db).commit(**changes)
        assert (await db.sync()).commit == 0
