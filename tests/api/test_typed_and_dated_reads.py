"""`get_many`, `type=`, a time for `at`, and the filters of `jobs.list`."""

import asyncio
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any

import msgspec
import pytest
from support.upkeep import ON_REQUEST, fill

import bucketlog
from bucketlog import HistoryGone, InvalidInput
from bucketlog.cli.parsing import parse
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


class Cost(msgspec.Struct):
    dollars: Decimal
    day: date


@dataclass
class Build:
    ok: bool
    cost: Cost | None = None
    extra: Any = None


BUILD = Build(True, Cost(Decimal("0.12345678901234567890123"), date(2027, 1, 31)))


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, follow=False) as db:
        yield db


def test_every_reader_gives_back_the_type_that_was_written(db):
    def check(reader):
        assert reader.get("b", type=Build).value == BUILD
        assert [it.value for it in reader.get_many(iter(["no", "b", "b"]), type=Build)] == [None, BUILD, BUILD]
        for where in None, [("cost.dollars", "<", 1)]:
            assert [it.value for it in reader.scan("b", where=where, type=Build)] == [BUILD]

    def write_and_check(tx):
        tx.put("b", BUILD)
        check(tx)

    commit = db.transact(write_and_check).commit
    db.put("nested", {"all": [BUILD]})
    assert db.get("nested", type=dict[str, list[Build]]).value == {"all": [BUILD]}
    db.transact(check)
    for reader in db, db.view(), db.view(at=commit):
        check(reader)


def test_what_does_not_fit_is_refused(db):
    db.put("b", {"ok": "yes"})
    with pytest.raises(InvalidInput, match=r"'b' does not fit Build.*\$\.ok"):
        list(db.scan(type=Build))
    with pytest.raises(InvalidInput, match="list of keys"):
        db.get_many("ab")
    deep = None
    for _ in range(201):
        deep = Build(True, extra=deep)
    for value in deep, Build, Build(True, extra=object()), Build(True, extra=float("nan")), date.today():
        with pytest.raises(InvalidInput):
            db.put("b", value)


def test_an_untyped_field_keeps_its_digits(db):
    db.put("b", Build(True, extra=BUILD.cost.dollars))
    db.put("c", db.get("b", type=Build).value)
    assert db.get("c").value["extra"].decimal == BUILD.cost.dollars


@virtual
async def test_a_time_stands_for_the_newest_commit_made_by_then():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a", follow=False)).db
        for _ in range(3):
            await fill(db, 20)
            await asyncio.sleep(3600)
        for ago, commit in ("0s", 60), ("90m", 40), ("2.5h", 20), ("1d", 0), ("2001-01-01", 0), ("7", 7):
            at = parse(["get", "a", "--at", ago])[1].at
            assert (await db.get_at("a", at)).commit == (await db.scan(at=at)).commit == commit
        for entry in await db.log():
            assert (await db.view(datetime.fromtimestamp(entry.time + 0.001, UTC))).commit == entry.commit
        assert {it.commit for it in await db.get_many(f"k/{n:04}" for n in range(500))} == {60}
        await db.snapshot()
        await db.gc(keep_history=0)
        with pytest.raises(HistoryGone):
            await db.get_many(["a"], at=timedelta(minutes=90))
        assert (await db.view(timedelta(minutes=30))).commit == 60


@pytest.mark.parametrize("limit", [None, 2])
@virtual
async def test_jobs_are_listed_by_queue_and_by_when_they_were_active(limit):
    with World(tuning=ON_REQUEST) as world:
        jobs = (await world.start("a")).db.jobs
        for id, queue in ("a", "slow"), ("b", "slow"), ("c", None):
            await jobs.submit("job", id, queue=queue)
        await asyncio.sleep(100)
        since = world.bucket.time() - 50
        await jobs.cancel("a")
        await jobs.submit("job", "d")
        for ids, filters in {"ab": {"queue": "slow"}, "cd": {"queue": "default"}, "ad": {"since": since}}.items():
            assert [job.id for job in await jobs.list(limit=limit, **filters)] == list(ids)
