"""A scan that must fetch, try again or fail gives the whole answer or an error."""

import asyncio
import gc
import io
import json
import weakref
from dataclasses import dataclass
from enum import Enum

import pyarrow
import pytest
from support.upkeep import ON_REQUEST, bulk_import

import bucketlog
import bucketlog.aio
from bucketlog import Corrupt, InvalidInput
from bucketlog.queries import arrow
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

RECORDS = {f"k/{n:03}": {"n": n} for n in range(400)}


@pytest.fixture
def thin(url, tmp_path):
    bucketlog.init(url, tmp_path / "full")
    with bucketlog.open(tmp_path / "full", follow=False) as db:
        lines = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in RECORDS.items())
        db.import_file(io.BytesIO(lines.encode()))
        db.snapshot()
    bucketlog.join(url, tmp_path / "thin", on_demand=True)
    return tmp_path / "thin"


@pytest.mark.parametrize("is_counted", [False, True])
def test_an_iterator_in_a_filter_serves_every_try(thin, is_counted):
    """A count fetches from a thread, which the simulation lacks."""

    async def matches():
        async with bucketlog.aio.open(thin, follow=False) as db:
            scan = db.scan(where=[("n", "in", iter([1, 300]))])
            return await scan.count() if is_counted else len([it async for it in scan])

    assert asyncio.run(matches()) == 2


@virtual
async def test_an_arrow_stream_that_has_failed_keeps_failing(monkeypatch):
    def fail_late(shape, batch, convert=arrow.buffers_of):
        if b"k/150" in batch[0]:
            raise Corrupt("planted")
        return convert(shape, batch)

    monkeypatch.setattr(arrow, "buffers_of", fail_late)
    with World(tuning=ON_REQUEST) as world:
        await bulk_import(db := (await world.start("a")).db, RECORDS)
        reader = pyarrow.RecordBatchReader.from_stream(await db.scan())
        for words in "planted", "Scan again", "Scan again":
            with pytest.raises(pyarrow.ArrowException, match=words):
                list(reader)


def test_a_view_or_scan_on_demand_keeps_its_database_open(thin):
    for begin in lambda db: db.view().scan(), lambda db: iter(db.scan(fields=["n"])), lambda db: db.scan().keys():
        records, thread = begin(db := bucketlog.open(thin)), weakref.ref(db._thread)
        del db
        gc.collect()
        assert thread() and len(list(records)) == len(RECORDS)
        del records
        gc.collect()
        assert not thread()


@virtual
async def test_tasks_that_share_a_scan_get_each_record_once():
    async def keys_of(records):
        return [record.key async for record in records]

    with World(tuning=ON_REQUEST) as world:
        await bulk_import(db := (await world.start("a", max_staleness=0)).db, RECORDS)
        shares = await asyncio.gather(*map(keys_of, [aiter(db.scan())] * 8))
        assert sorted(key for share in shares for key in share) == list(RECORDS)


@virtual
async def test_an_operator_may_be_a_member_of_an_enum():
    with World(tuning=ON_REQUEST) as world:
        await bulk_import(db := (await world.start("a")).db, RECORDS)
        for operator in Enum("Operator", {"GT": ">", "NE": "!="}, type=str):
            assert await db.scan(where=[("n", operator, 0)]).count() == len(RECORDS) - 1


@pytest.mark.parametrize("stop", [StopIteration, StopAsyncIteration])
@virtual
async def test_a_type_cannot_end_a_scan_early(stop):
    @dataclass
    class Stopping:
        n: int

        def __post_init__(self):
            if self.n == 300:
                raise stop

    with World(tuning=ON_REQUEST) as world:
        await bulk_import(db := (await world.start("a")).db, RECORDS)
        with pytest.raises(InvalidInput, match="k/300"):
            [record async for record in db.scan(type=Stopping)]
