"""Files as people bring them. Every case runs whole, and cut into chunks of two lines."""

import asyncio
import csv
import gzip
import io
import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from transfer.transfer_helpers import TINY, contents, imported, lines_of

from bucketlog import InvalidInput
from bucketlog.protocol.documents import MAX_KEY_BYTES, MAX_NESTING, MAX_VALUE_BYTES
from bucketlog.transfer.source import MAX_LINE_BYTES
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import run
from bucketlog_lab.simulation.world import World

RECORDS = {"zoë": {"n": 1, "tags": ["a b", "\u2028"]}, "b": None, "c\n": "x\r\ny"}
CLEAN = lines_of(RECORDS)
TABLE = 'id,name,age\n007,"Müller, Zoë",41\n008,"two\nlines ""quoted""",\n009,,7\n'.encode()
ROWS = {
    "007": {"id": "007", "name": "Müller, Zoë", "age": "41"},
    "008": {"id": "008", "name": 'two\nlines "quoted"', "age": ""},
    "009": {"id": "009", "name": "", "age": "7"},
}
SAVED_AS = {
    "clean": lambda data: data,
    "byte-order mark": lambda data: b"\xef\xbb\xbf" + data,
    "CRLF": lambda data: data.replace(b"\n", b"\r\n"),
    "CR": lambda data: data.replace(b"\n", b"\r"),
    "blank lines": lambda data: b"\n \n\n" + data.replace(b"\n", b"\n\n", 1) + b"\n\t\n",
    "no final newline": lambda data: data[:-1],
    "gzip": lambda data: gzip.compress(b"\xef\xbb\xbf" + data),
    "two gzip members": lambda data: gzip.compress(data[:20]) + gzip.compress(data[20:]),
}


@pytest.fixture(params=[Tuning(), TINY], ids=["whole", "chunked"])
def tuning(request):
    return request.param


@pytest.mark.parametrize("form", SAVED_AS)
def test_how_a_file_was_saved_changes_nothing(form, tuning):
    assert imported(SAVED_AS[form](CLEAN), tuning) == RECORDS
    in_a_cell = {"CRLF": "\\r\\n", "CR": "\\r"}.get(form, "\\n")  # quoted bytes are stored as they are
    rows = json.loads(json.dumps(ROWS).replace("\\n", in_a_cell))
    assert imported(SAVED_AS[form](TABLE), tuning, key="id") == rows


def test_a_pipe_may_give_a_byte_at_a_time():
    class Trickle(io.BytesIO):
        def read(self, size=-1):
            return super().read(1)

    assert imported(Trickle(gzip.compress(CLEAN))) == RECORDS


def test_crlf_across_two_blocks_is_one_line_ending():
    first = b'{"key": "a", "value": 1}'.ljust((1 << 20) - 1)
    with pytest.raises(InvalidInput, match="Line 2:"):
        imported(first + b"\r\nbad\r\n")


def test_later_lines_win_if_asked_and_extra_fields_are_ignored(tuning):
    lines = [json.dumps({"key": f"k{n % 3}", "value": n, "version": 9, "lineage": "ab"}) for n in range(40)]
    assert imported("\n".join(lines).encode(), tuning, duplicates="last") == {"k0": 39, "k1": 37, "k2": 38}


def test_a_file_without_records_makes_no_commit(tuning):
    assert imported(b"", tuning) == imported(b"\n" * 9, tuning) == imported(b"id,n\n", tuning, key="id") == {}


def nested(depth):
    return b'{"key": "k", "value": ' + b"[" * depth + b"]" * depth + b"}"


BAD_LINES = {
    "cut short": (b'{"key": "k", "value": {', "truncated"),
    "no value": (b'{"key": "k"}', "value"),
    "number as key": (b'{"key": 1, "value": 1}', "Expected `str`"),
    "empty key": (b'{"key": "", "value": 1}', "must not be empty"),
    "two on a line": (b'{"key": "k", "value": 1}{"key": "l", "value": 1}', "trailing"),
    "array": (b'[{"key": "k", "value": 1}]', "jq"),
    "NaN": (b'{"key": "k", "value": NaN}', "no NaN"),
    "huge float": (b'{"key": "k", "value": 1e999}', "out of range"),
    "huge integer": (b'{"key": "k", "value": ' + b"9" * 5000 + b"}", "out of range"),
    "half a surrogate pair": (b'{"key": "k", "value": "\\ud800 "}', "half a surrogate"),
    "Latin-1": ('{"key": "k", "value": "é"}'.encode("latin-1"), "not UTF-8"),
    "long key": (lines_of({"k" * (MAX_KEY_BYTES + 1): 1}), "limit is 4,096"),
    "long value": (lines_of({"k": "v" * MAX_VALUE_BYTES}), "limit is 4,194,304"),
    "deep": (nested(MAX_NESTING + 1), "nested"),
    "very deep": (nested(100_000), "nested"),
}


@pytest.mark.parametrize("case", BAD_LINES)
def test_a_bad_line_is_named_and_nothing_is_written(case, tuning):
    line, cause = BAD_LINES[case]
    with pytest.raises(InvalidInput, match=f"^Line 5: .*{cause}.*Nothing was imported"):
        imported(CLEAN + b"\n" + line + b"\n" + CLEAN + b"also bad\n", tuning)


def test_values_at_the_limits_pass():
    records = {"k" * MAX_KEY_BYTES: "v" * (MAX_VALUE_BYTES - 2), "brackets": ["[" * 999, *[[]] * 999]}
    assert imported(lines_of(records) + nested(MAX_NESTING)) == records | {
        "k": json.loads(nested(MAX_NESTING))["value"]
    }


@pytest.mark.parametrize(
    ("start", "filler", "options"),
    [(CLEAN, b"x", {}), (b"id\na\nb\n", b"x", {"key": "id"}), (b'id\na\nb\n"', b"some text\n", {"key": "id"})],
)
def test_an_endless_line_or_quote_is_refused_soon(start, filler, options):
    class Endless:
        given = 0

        def read(self, size):
            data = start[self.given : self.given + size] or (filler * (size // len(filler) + 1))[:size]
            self.given += len(data)
            assert self.given < 2 * MAX_LINE_BYTES
            return data

    with pytest.raises(InvalidInput, match=r"^Line 4: "):
        imported(Endless(), **options)


@pytest.mark.parametrize("damage", [lambda data: data[:-9], lambda data: data[:-8] + bytes(8)])
def test_damaged_gzip_is_refused(damage, tuning):
    with pytest.raises(InvalidInput, match="gzip data is damaged"):
        imported(damage(gzip.compress(CLEAN * 50)), tuning)


@pytest.mark.parametrize(
    "data",
    [b"id;n\na;1,5\n", b"id\tn\na\t1,5\n", b'id, n\na, "1,5"\n', b',,\nid,n,\na,"1,5",\n,,\n', b'"id";" n "\n"a";1,5'],
)
def test_csv_dialects(data, tuning):
    assert imported(data, tuning, key="ID") == {"a": {"id": "a", "n": "1,5"}}


def test_csv_cells_become_the_types_asked_for(tuning):
    data = (
        b'k,i,f,n,b,j,t\na,123456789012345678901234,1,2,TRUE,"{""x"": [1]}",01\nb, 7.0 ,-.5e1,2.5,no,null, \nc,,,,,,\n'
    )
    types = {"i": "int", "f": "float", "n": "number", "b": "bool", "j": "json", "t": "text"}
    rows = [list(row.values()) for row in imported(data, tuning, key="k", types=types).values()]
    assert repr(rows) == repr(
        [
            ["a", 123456789012345678901234, 1.0, 2, True, {"x": [1]}, "01"],
            ["b", 7, -5.0, 2.5, False, None, " "],
            ["c", None, None, None, None, None, ""],
        ]
    )


@pytest.mark.parametrize(
    ("data", "types", "message"),
    [
        (b"Report\nid,n\n", {}, "Line 1: .*column 'id', but it has only 'Report'"),
        (b"\nid,n,id\n", {}, "Line 2: .*'id' twice"),
        (b'"id,n\na,1\nb,2\n', {}, "Line 1: .*never closed"),
        ("id,n\n".encode("utf-16"), {}, "Line 1: .*not UTF-8"),
        (b"", {}, "empty"),
        (TABLE, {"height": "int"}, "Line 1: .*column 'height'"),
        (TABLE, {"age": "date"}, "cannot have the type 'date'"),
        (TABLE + b"010,a\n", {}, "Line 6: .*3 columns and this row has 2"),
        (TABLE + b"010,a,b,c\n", {}, "Line 6: .*3 columns and this row has 4"),
        (TABLE + b",a,1\n", {}, "Line 6: .*must not be empty"),
        (TABLE + b'010,"a,1\n011,b,2\n012,c,3\n', {}, "Line 6: .*never closed"),
        (TABLE + b'010,"a"b,1\n', {}, "Line 6: .*quotes"),
        (TABLE + b"010,\xe9,1\n", {}, "Line 6: .*not UTF-8"),
        (TABLE + b'010,a,"1,234"\n', {"age": "number"}, "Line 6: Column 'age' holds '1,234'"),
        (TABLE + b"010,a,1.5\n", {"age": "int"}, "Line 6: .*whole number"),
        (TABLE + b"010,a,1e999\n", {"age": "float"}, "Line 6: "),
    ],
)
def test_bad_csv_names_its_cause(data, types, message, tuning):
    with pytest.raises(InvalidInput, match=message):
        imported(data, tuning, key="id", types=types)


def test_wide_rows_are_sorted_a_few_at_a_time():
    columns = [f"a long name for column {n}" for n in range(10)]
    rows = {f"k{n}": {"id": f"k{n}"} | dict.fromkeys(columns, "two\nlines") for n in range(20)}
    csv.writer(text := io.StringIO()).writerows([["id", *columns], *(row.values() for row in rows.values())])
    assert imported(text.getvalue().encode(), Tuning(import_chunk_bytes=2000), key="id") == rows


def test_the_name_tells_the_format(tmp_path):
    (table := tmp_path / "People.CSV.gz").write_bytes(gzip.compress(TABLE))
    (lines := tmp_path / "people.jsonl").write_bytes(CLEAN)
    assert imported(table, key="id") == ROWS
    for source, options, message in [
        (table, {}, "--key COLUMN"),
        (lines, {"types": {"id": "int"}}, "are for CSV"),
        (lines, {"format": "xml"}, "no format 'xml'"),
        (tmp_path / "missing", {}, "Could not read .*No such file"),
        (tmp_path, {}, "Could not read"),
        (io.StringIO(), {}, "binary stream"),
    ]:
        with pytest.raises(InvalidInput, match=message):
            imported(source, **options)


@settings(max_examples=40, deadline=None)
@given(st.lists(st.tuples(st.text('ab,"\n', min_size=1).map("k{}".format), st.text(' é,;"\r\n'))))
def test_whatever_the_csv_module_writes_is_read_back(rows):
    csv.writer(text := io.StringIO()).writerows([("id", "cell"), *rows])
    found = imported(text.getvalue().encode(), TINY, key="id", quoting="double", duplicates="last")
    assert found == {key: {"id": key, "cell": cell} for key, cell in rows}


SCALARS = st.none() | st.booleans() | st.integers(-(10**40), 10**40) | st.floats(allow_nan=False, allow_infinity=False)
DOCUMENTS = st.recursive(
    SCALARS | st.text(), lambda inner: st.lists(inner) | st.dictionaries(st.text(), inner), max_leaves=8
)


@settings(max_examples=40, deadline=None)
@given(st.dictionaries(st.text(min_size=1), DOCUMENTS, min_size=1), st.sampled_from([Tuning(), TINY]))
def test_export_then_import_gives_the_same_records_and_bytes(records, tuning):
    async def story():
        with World() as first, World(1, tuning) as second:
            a, b = await asyncio.gather(first.start("a"), second.start("b"))
            await a.db.commit(put=records)
            await a.db.export(exported := io.BytesIO())
            await b.db.import_file(io.BytesIO(exported.getvalue()))
            await b.db.export(again := io.BytesIO())
            assert again.getvalue() == exported.getvalue()
            return await contents(b.db)

    assert repr(run(story())) == repr(dict(sorted(records.items(), key=lambda item: item[0].encode())))


@pytest.mark.parametrize("saved_as", SAVED_AS)
def test_with_no_header_the_first_row_is_a_record(saved_as, tuning):
    data = SAVED_AS[saved_as](b'1,"Goroka; PG",-6.08\n2,"Madang, PG",\n3,x|y,7\n')
    assert imported(data, tuning, header=False, key="column_1", types={"column_3": "number"}) == {
        "1": {"column_1": "1", "column_2": "Goroka; PG", "column_3": -6.08},
        "2": {"column_1": "2", "column_2": "Madang, PG", "column_3": None},
        "3": {"column_1": "3", "column_2": "x|y", "column_3": 7},
    }


@pytest.mark.parametrize(
    ("data", "options", "rows"),
    [
        (b"a;1,5,6\nb;2\n", {}, [["a", "1,5,6"], ["b", "2"]]),
        (b"sep=;\na;1,5\nb;2,5\n", {}, [["a", "1,5"], ["b", "2,5"]]),
        (b'a\t1,5\nb\t"2,5\n', {"format": "tsv"}, [["a", "1,5"], ["b", '"2,5']]),
        (b"a\nb\n", {}, [["a"], ["b"]]),
        (b"\n", {}, []),
    ],
)
def test_with_no_header_the_rows_show_the_delimiter(data, options, rows, tuning):
    found = imported(data, tuning, header=False, key="column_1", **options)
    assert [list(row.values()) for row in found.values()] == rows


@pytest.mark.parametrize(
    ("data", "key", "message"),
    [
        (b"a;1,5\nb;2,5\n", "column_1", "delimiter may be"),
        (b"1,a\n2,b\n", "1", "With no header, the columns are 'column_1', 'column_2'"),
        (b"1,a,x\n2,b\n", "column_1", "Line 2.* this row has 2"),
        (b"1,a\n", None, "give --key"),
        (b'{"a": 1}\n', "column_1", "Only CSV and TSV"),
    ],
)
def test_with_no_header_a_doubtful_file_is_refused(data, key, message):
    with pytest.raises(InvalidInput, match=message):
        imported(data, header=False, key=key)


@pytest.mark.parametrize("again", [b"id,name", b'"ID", Name'])
def test_a_repeated_header_is_no_record(again, tuning):
    with pytest.raises(InvalidInput, match="Line 3: This is a second header"):
        imported(b"id,name\n1,Ann\n%b\n2,Bob\n" % again, tuning, key="id")


@pytest.mark.parametrize("data", ["\ufeffa,1\n".encode(), "a,1\n\ufeffb,2\n".encode(), "a,1".encode("utf-16")])
def test_a_byte_order_mark_of_another_encoding_is_refused(data, tuning):
    with pytest.raises(InvalidInput, match="byte-order mark"):
        imported(data, tuning, key="column_1", header=False, encoding="cp1252")


@pytest.mark.parametrize("absence", ['"version": 0', '"deleted": true'])
def test_a_line_for_an_absent_key_is_no_record(absence, tuning):
    stored = b'{"key": "a", "value": null, "version": 3, "deleted": false}\n{"key": "b", "value": 1, "version": 0}\n'
    assert imported(stored, tuning) == {"a": None, "b": 1}
    with pytest.raises(InvalidInput, match=r"Line 3: .*absent or deleted"):
        imported(stored + b'{"key": "c", "value": null, %b}' % absence.encode(), tuning)
