"""Records as Arrow, Parquet and CSV."""

import csv
import io
from decimal import Decimal
from random import Random

import pyarrow
import pyarrow.parquet
import pytest
from upkeep_helpers import ON_REQUEST, bulk_import

from bucketlog import Corrupt, InvalidInput
from bucketlog.questions import arrow
from bucketlog.transfer import table_exports
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

PLAIN = {f"k/{n:03}": {"n": n, "x": n, "big": n, "mixed": n, "in": {"os": "mac"}} for n in range(200)}
LAST = {"n": -(2**63), "x": Decimal("0.5"), "big": 2**63, "mixed": "1", "late": True, "Key": None}


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


@virtual
async def test_columns_and_types_come_from_every_record(world, tmp_path, monkeypatch):
    monkeypatch.setattr(table_exports, "_ROW_GROUP_BYTES", 2000)
    db = (await world.start("a")).db
    await bulk_import(db, PLAIN | {"k/last": LAST, "k/plain": "text"})
    table = pyarrow.table(scan := await db.scan())
    types = {"_key": "string", "n": "int64", "x": "double", "big": "string", "mixed": "string", "in": "string"}
    assert {it.name: it.type for it in table.schema} == types | {"late": "bool", "Key": "string", "value": "string"}
    assert [list(row.values()) for row in table.to_pylist()[199:]] == [
        ["k/199", 199, 199.0, "199", "199", '{"os":"mac"}', None, None, None],
        ["k/last", -(2**63), 0.5, str(2**63), '"1"', None, True, None, None],
        ["k/plain", *[None] * 7, "text"],
    ]
    assert pyarrow.table(scan) == (await db.transact(lambda it: pyarrow.table(it.scan()))).value == table
    path = tmp_path / "all.parquet"
    assert (await db.export(path)).records == 202
    assert pyarrow.parquet.read_table(path) == table and pyarrow.parquet.ParquetFile(path).num_row_groups > 2
    with pytest.raises(InvalidInput, match="cannot read Parquet"):
        await db.import_file(path, key="key")
    chosen = pyarrow.table(await db.scan(where=[("n", "==", 7)], fields=["in.os", "none"]))
    assert chosen.to_pylist() == [{"key": "k/007", "in.os": "mac", "none": None}]
    assert pyarrow.table(await db.scan("none")).shape == (0, 1)


@virtual
async def test_a_failure_midway_leaves_nothing_that_reads_as_a_whole_table(world, monkeypatch):
    db, convert = (await world.start("a")).db, arrow._record_batch
    await bulk_import(db, PLAIN)

    def fail_late(shape, batch):
        if b"k/150" in batch[0]:
            raise Corrupt("planted")
        return convert(shape, batch)

    monkeypatch.setattr(arrow, "_record_batch", fail_late)
    monkeypatch.setattr(table_exports, "_ROW_GROUP_BYTES", 2000)
    with pytest.raises(Corrupt):
        await db.export(file := io.BytesIO(), format="parquet")
    assert file.getvalue() and not file.getvalue().endswith(b"PAR1")
    with pytest.raises(pyarrow.ArrowException, match="planted"):
        pyarrow.table(await db.scan())


@pytest.mark.parametrize("seed", range(4))
@virtual
async def test_any_text_stays_text_in_csv_and_comes_back(world, tmp_path, seed):
    db, random = (await world.start("a")).db, Random(seed)

    def text(least=0):
        return "".join(random.choices("=+-@''\t\r\n\",; a1é\ufeff\0", k=random.randint(least, 5)))

    records = {text(1): {"=a": text(), "b": text(), "n": -n / 4, "list": [text()]} for n in range(300)}
    await db.commit(put=records)
    await db.export(path := tmp_path / "out.csv")
    with path.open(newline="") as file:
        assert not [cell for row in csv.reader(file) for cell in row[:3] if cell.lstrip()[:1] in tuple("=+-@")]
    await db.import_file(path, key="key", prefix="back/", quoting="export", types={"n": "number", "list": "json"})
    assert {it.key: it.value async for it in db.scan("back/")} == {
        f"back/{key}": {"key": key, **value} for key, value in records.items()
    }


@virtual
async def test_records_with_too_many_fields_make_no_file(world, tmp_path):
    db = (await world.start("a")).db
    await db.put("k", {f"id{n}": 1 for n in range(2001)})
    with pytest.raises(InvalidInput, match="--fields"):
        await db.export(tmp_path / "out.csv")
    assert not list(tmp_path.iterdir())
