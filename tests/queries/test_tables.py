"""Records as Arrow, Parquet and CSV."""

import csv
import io
import json
import threading
from decimal import Decimal
from itertools import cycle
from random import Random

import plain_loop
import pyarrow
import pyarrow.parquet
import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, bulk_import

from bucketlog import Corrupt, InvalidInput
from bucketlog.protocol.fields import encode_decimally
from bucketlog.queries import arrow, arrow_buffers, tabular, typed_columns
from bucketlog.queries.search import Listed
from bucketlog.transfer import exported_csv, table_exports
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
    types = {"_key": "string", "n": "int64", "x": "double", "mixed": "string", "in": "string"}
    types["big"] = pyarrow.decimal128(38, 0)
    assert {it.name: it.type for it in table.schema} == types | {"late": "bool", "Key": "string", "value": "string"}
    assert [list(row.values()) for row in table.to_pylist()[199:]] == [
        ["k/199", 199, 199.0, 199, "199", '{"os":"mac"}', None, None, None],
        ["k/last", -(2**63), 0.5, 2**63, '"1"', None, True, None, None],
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
    db, convert = (await world.start("a")).db, arrow.buffers_of
    await bulk_import(db, PLAIN)

    def fail_late(shape, batch):
        if b"k/150" in batch[0]:
            raise Corrupt("planted")
        return convert(shape, batch)

    monkeypatch.setattr(arrow, "buffers_of", fail_late)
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
    await db.import_file(path, key="key", prefix="back/", types={"n": "number", "list": "json"}, quoting="export")
    assert {it.key: it.value async for it in db.scan("back/")} == {
        f"back/{key}": {"key": key, **value} for key, value in records.items()
    }


ODD_TEXTS = ["+1 555", "'=1", "[1]", "'[1]", "{} ", "[INFO] up", "null", "true", "007", "-5", "a,\r\n\nb", "[" * 5000]
ODD_NAMES = ["a", " a", "A", "", "=a", "[]", "a\rb", '","', "key", "_key", "value"]


@pytest.mark.parametrize("names", [[], ["value"], ODD_NAMES[:8], ODD_NAMES])
@virtual
async def test_a_plain_import_of_a_csv_export_gives_the_same_records(tmp_path, names):
    random, values = Random(len(names)), [*plain_loop.VALUES, *ODD_TEXTS]
    records = {
        f"{key[:9]}/{n}": value
        for n, (key, value) in enumerate(zip(cycle(ODD_TEXTS), values))
        if not isinstance(value, dict)
    }
    records |= {f"k/{n}": {it: random.choice(values) for it in names if random.random() < 0.6} for n in range(150)}
    with World(tuning=replace(ON_REQUEST, import_chunk_lines=50)) as world:
        db = (await world.start("a")).db
        await db.commit(put=records)
        before = {f"back/{it.key}": plain_loop.exact(it.value) async for it in db.scan()}
        await db.export(path := tmp_path / "out.csv.gz")
        await db.import_file(path, prefix="back/")
        after = {it.key: plain_loop.exact(it.value) async for it in db.scan("back/")}
        assert plain_loop.spelling(after) == plain_loop.spelling(before)
        await db.export(path, "none")
        assert (await db.import_file(io.BytesIO(path.read_bytes()))).records == 0  # with no name to tell its format


@pytest.mark.parametrize(
    "rows", ["a,1,", '"a",1,\n"b",ann,', '"a",1', '"a",1,,', '"a",007,', '"a",1,2', '"",1,', '"a",1,\n"b","cut sh']
)
@virtual
async def test_a_plain_import_refuses_what_export_could_not_have_written(world, rows):
    db = (await world.start("a")).db
    with pytest.raises(InvalidInput):
        await db.import_file(io.BytesIO(f'key,"n",value\n{rows}\n'.encode()), "csv")
    assert not await db.scan()


@virtual
async def test_with_a_key_only_an_exports_apostrophes_come_off(world):
    db = (await world.start("a")).db
    for text, phone in (b'key,"phone","n"\n"a","\'+1",null', "+1"), (b'"key","phone","n"\n"a","\'+1",', "'+1"):
        await db.import_file(
            io.BytesIO(text), key="key", types={"n": "int"}, quoting="export" if phone == "+1" else None
        )
        assert (await db.get("a")).value == {"key": "a", "phone": phone, "n": None}


@virtual
async def test_arrow_has_every_cell_and_null_in_its_place(world):
    db, random = (await world.start("a")).db, Random(1)
    pools = {"text": ["", "é😀", "a"], "bool": [True, False], "int": [0, -(2**63)], "float": [0, 0.1], "json": [[], 0]}
    records = {
        f"é/{n:03}": {name: random.choice([*pool, None]) for name, pool in pools.items() if random.random() < 0.9}
        for n in range(300)
    }
    await db.commit(put=records)
    (table := pyarrow.table(await db.scan())).validate(full=True)
    for row, (key, value) in zip(table.to_pylist(), records.items(), strict=True):
        as_json = None if value.get("json") is None else str(value["json"])
        assert row == dict.fromkeys(pools) | value | {"key": key, "json": as_json}


@virtual
async def test_records_with_too_many_fields_make_no_file(world, tmp_path):
    db = (await world.start("a")).db
    await db.put("k", {f"id{n}": 1 for n in range(2001)})
    with pytest.raises(InvalidInput, match="--fields"):
        await db.export(tmp_path / "out.csv")
    assert not list(tmp_path.iterdir())


@virtual
async def test_the_table_of_an_empty_scan_can_be_joined_to_others(world):
    db = (await world.start("a")).db
    await db.put("some/1", {"ms": 1})
    scans = (
        db.scan("some/", fields=["ms"]),
        db.scan("no/", fields=["ms"]),
        db.scan(where=[("ms", ">", 1)], fields=["ms"]),
    )
    tables = [pyarrow.table(await scan) for scan in scans]
    assert pyarrow.concat_tables(tables, promote_options="default")["ms"].to_pylist() == [1]


@pytest.mark.parametrize("first", ["nulls", "empty"])
@virtual
async def test_a_folder_of_parquet_files_can_be_read_though_the_first_has_no_text(world, tmp_path, first):
    db = (await world.start("a")).db
    await db.commit(put={"nulls/1": {"error": None}, "some/1": {"error": "late"}})
    for prefix in first, "some":
        await db.export(tmp_path / f"{prefix}.parquet", prefix, fields=["error"])
    assert pyarrow.parquet.read_table(tmp_path)["error"].to_pylist()[-1] == "late"


SPELLINGS = {
    "short": ["0", "-7", "9007199254740991"],
    "long": ["9007199254740993", "-9223372036854775808", "9223372036854775808", "1" + "0" * 30, "-0"],
    "floats": ["0.1", "-0.0", "15.0", "0.00001", "0.30000000000000004", "1000000000000000.0", "123456.789"],
    "exponents": ["1e16", "1e-7", "1.5e300", "5e-324", "1e-07", "1.5e1", "1E+2", "1e-400"],
    "rounded": ["0.10000000000000000001", "1.50", "0.3000000000000000444", "9007199254740993.0", "0.0000001"],
    "texts": [json.dumps(it, ensure_ascii=False) for it in [*ODD_TEXTS[:-1], "", "é", 'a"b', "2026-01-01", "1e5,"]],
    "plain texts": ['"a"', '"é1"', '"7"', '"a,b"'],
    "lists": ["[]", '["a,\\n,"]', '{"a":"\\""}'],
    "signed zeros": ["-0", "0.5", "null"],
    "others": ["true", "false", "null"],
    "nested": ["[]", "[0.5,1]", '{"a":1e16}', "[1e-7]", '{"a":[1.10]}', '"\\u00e9"'],
}


def tables_of(batches):
    """As CSV, and as Arrow's types and cells, in which a zero keeps its sign."""
    table_exports.write_csv(Listed(batches), file := io.BytesIO(), threading.Event())
    try:
        table = arrow.arrow_reader(Listed(batches)).read_all()
    except InvalidInput as refusal:
        return file.getvalue(), str(refusal)
    return file.getvalue(), table.schema, repr(table.to_pylist())


def test_typed_and_whole_columns_give_the_same_tables_as_decimals_cell_by_cell(monkeypatch):
    random, typed, quick = Random(1), tabular.typed_columns, []
    monkeypatch.setattr(typed_columns, "_SAMPLE_CELLS", 1)
    monkeypatch.setattr(tabular, "typed_columns", lambda *given: quick.append(typed(*given)) or quick[-1])
    for _ in range(2000):
        pools = {
            name: [it for kind in random.sample([*SPELLINGS], random.choice([1, 1, 2])) for it in SPELLINGS[kind]]
            for name in random.sample(["a", "b", "", "é", "\\u00e8", "c\\n"], random.randint(1, 3))
        }

        def value(pools=pools):
            if random.random() < 0.03:
                return random.choice(random.choice([*pools.values()]))
            fields = [f'"{name}":{random.choice(pool)}' for name, pool in pools.items() if random.random() < 0.9]
            return "{" + ",".join(fields) + "}"

        batches = [([b"k"] * size, [value().encode() for _ in range(size)], []) for size in (1, 3, 0, 2)]
        found = tables_of(batches)
        with monkeypatch.context() as careful:
            careful.setattr(tabular, "typed_columns", lambda *_: None)
            careful.setattr(arrow_buffers, "encode_each", lambda cells: list(map(encode_decimally, cells)))
            careful.setattr(table_exports, "cells_of", lambda column: list(map(exported_csv.cell_of, column)))
            assert tables_of(batches) == found, batches
    assert 0.2 < sum(it is not None for it in quick) / len(quick) < 0.8


def test_a_long_integer_between_short_ones_and_a_fraction_is_not_rounded():
    batches = [([b"k"], [b'{"n":%b}' % number], []) for number in (b"1", b"9007199254740993", b"0.5")]
    assert arrow.arrow_reader(Listed(batches)).read_all()["n"].to_pylist() == [1, 9007199254740993, 0.5]
