"""Patches, bounds, prefixes and totals, through each handle that writes."""

import asyncio
from decimal import Decimal

import msgspec
import pytest

import bucketlog
from bucketlog import Conflict, InvalidInput
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

START = {"a": 10, "doc": {"x": 1, "y": {"p": 1}}, "tmp/1": 1, "tmp/2": 2}
CHANGES = {
    "add": {"a": -4, "b": 4},
    "patch": {"doc": {"x": None, "y": {"q": 2}}},
    "at_least": {"a": 6},
    "at_most": {"b": 4},
    "delete_prefix": ["tmp/"],
    "put": {"tmp/2": "kept"},
}
END = {"a": 6, "b": 4, "doc": {"y": {"p": 1, "q": 2}}, "tmp/2": "kept"}


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        db.commit(put=START)
        yield db


def values(db):
    return {record.key: record.value for record in db.scan()}


@pytest.mark.parametrize("beside", [{}, {"submit": [{"name": "job"}]}])
def test_one_commit_takes_them_all(db, beside):
    saved = db.commit(**CHANGES, **beside)
    assert (saved.totals, saved.deleted, values(db)) == ({"a": 6, "b": 4}, 2, END)
    assert len(db.jobs.list()) == len(beside) and saved in {saved}
    assert msgspec.to_builtins(db.put("k", 1)).keys() == {"commit", "lineage"}


def test_a_lease_takes_them(db):
    with db.lease("deploy") as lease:
        assert lease.commit(**CHANGES).totals == {"a": 6, "b": 4}
        assert values(db) == END
        lease.patch("doc", {"z": 1})
        assert (lease.add("a"), db.get("doc").value["z"]) == (7, 1)


def test_a_jobs_result_takes_them_and_fails_on_a_bound(db):
    db.jobs.submit("pay", id="first")
    assert db.work({"pay": lambda job: CHANGES | {"submit": [{"name": "next"}]}}, until_idle=True).done == 1
    assert values(db) == END
    db.jobs.submit("pay", id="second")
    assert db.work({"pay": lambda job: CHANGES}, until_idle=True).failed == 1
    assert "'a' would be below 6" in db.jobs.show("second").attempts[0].error
    assert values(db) == END


@pytest.mark.parametrize(
    ("changes", "key", "says"),
    [
        ({"add": {"a": -11}, "at_least": {"a": 0}}, "a", "'a' would be below 0, so nothing was written"),
        ({"add": {"a": 0.5}, "at_most": {"a": Decimal("10.25")}}, "a", "'a' would be above 10.25, so"),
        ({"at_least": {"absent": 1}}, "absent", "'absent' would be below 1, so"),
        ({"expect": {"a": 9}, "at_least": {"a": 0}}, "a", "'a' is not as expected or would be below 0, so"),
        ({"expect": {"doc": 9}, "at_least": {"a": 0}}, "doc", "'doc' is not as expected, so"),
        ({"at_most": {"doc": 1}}, "doc", "'doc' does not hold a number"),
        ({"patch": {"doc": {"z": "x" * ((4 << 20) - 10)}}}, "doc", "'doc' would have over 4,194,304 bytes"),
    ],
)
def test_a_refusal_names_the_key_and_the_rule(db, changes, key, says):
    with pytest.raises(Conflict, match=says) as refusal:
        db.commit(**changes, delete_prefix=["tmp/"])
    assert (refusal.value.key, values(db)) == (key, START)


def test_the_short_forms(db):
    assert [db.add("n"), db.add("n", 0.1), db.add("n", -1.1, at_least=0, at_most=0)] == [1, 1.1, 0]
    with pytest.raises(Conflict):
        db.add("n", -1, at_least=0)
    db.patch("new", {"a": {"b": None, "c": 1}}, if_version=0)
    with pytest.raises(Conflict):
        db.patch("new", {"d": 1}, if_version=0)
    assert db.transact(lambda tx: (tx.patch("new", {"d": 2}), tx.add("a", 5))[1]).value == 15
    assert db.get("new").value == {"a": {"c": 1}, "d": 2}
    for bad in (
        lambda: db.add([]),
        lambda: db.add("n", "1"),
        lambda: db.add("n", at_least=True),
        lambda: db.patch([], 1),
    ):
        with pytest.raises(InvalidInput):
            bad()


@virtual
async def test_each_of_many_writers_gets_its_own_total_and_none_overdraws():
    with World() as world:
        nodes = [await world.start(f"writer-{n}") for n in range(8)]
        await nodes[0].db.put("stock", 100)

        async def take(db, name):
            await db.patch("seen", {name: True})
            return await db.add("stock", -1, at_least=0)

        takes = [node.spawn(take(node.db, f"{node.name}/{n}")) for node in nodes for n in range(15)]
        endings = await asyncio.gather(*takes, return_exceptions=True)
        assert sorted(ending for ending in endings if not isinstance(ending, Conflict)) == list(range(100))
        await nodes[0].db.sync()
        assert len((await nodes[0].db.get("seen")).value) == 120
