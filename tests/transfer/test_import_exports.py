"""What other programs export comes in whole, or is refused with the way out."""

import gzip
import io
import json

import pytest
from transfer.transfer_helpers import TINY, contents, imported

from bucketlog import InvalidInput
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import run
from bucketlog_lab.simulation.world import World

pytestmark = pytest.mark.parametrize("tuning", [Tuning(), TINY], ids=["whole", "chunked"])

SHELVES = ['"Heavy duty shelf', "Hook", 'Rail 36"', "Nail"]


def table(names, delimiter):
    return "".join(f"{id}{delimiter}{name}\n" for id, name in [("id", "name"), *enumerate(names)]).encode()


def names_in(records):
    return [record["name"] for record in records.values()]


@pytest.mark.parametrize(
    "names", [[*SHELVES, 'Rail 48"'], ["Hook", '"Best" glue', '"Quoted"'], ["a", "b", '"Open', "c"]]
)
def test_stray_quotes_in_tsv_are_text(names, tuning):
    assert names_in(imported(table(names, "\t"), tuning, key="id")) == names


def test_a_tsv_of_one_column_loses_no_row(tuning):
    data = "\n".join(["name", *SHELVES]).encode()
    with pytest.raises(InvalidInput, match="--quoting none"):
        imported(data, tuning, key="name", format="tsv")
    assert {*imported(data, tuning, key="name", format="tsv", quoting="none")} == {*SHELVES}


def test_a_spreadsheets_tsv_is_quoted(tuning):
    data = table(['"two\nlines"', '"36"" rail"', '"a\tb"'], "\t")
    assert names_in(imported(data, tuning, key="id")) == ["two\nlines", '36" rail', "a\tb"]


def test_a_stray_quote_far_into_a_tsv_swallows_nothing(tuning):
    names = ["x" * 600_000] * 4 + SHELVES
    with pytest.raises(InvalidInput, match=r"Line 6: .*--quoting none"):
        imported(table(names, "\t"), tuning, key="id")
    assert names_in(imported(table(names, "\t"), tuning, key="id", quoting="none")) == names


@pytest.mark.parametrize("delimiter", ",;|\t")
def test_a_quoted_csv_cell_that_seems_to_hold_rows_needs_a_choice(delimiter, tuning):
    data = table(SHELVES, delimiter)
    with pytest.raises(InvalidInput, match=r"Line 2: .*closes in line 4.*--quoting none.*--quoting double"):
        imported(data, tuning, key="id")
    assert names_in(imported(data, tuning, key="id", quoting="none")) == SHELVES
    assert list(imported(data, tuning, key="id", quoting="double")) == ["0", "3"]


@pytest.mark.parametrize("ending", ["\n", "\r\n", "\r\r\n", "\r"])
def test_a_quoted_cell_keeps_its_line_breaks(ending, tuning):
    names = ["a\r\nb", "a\rb", "a\nb", "\r\r\n\r", "1 Main St\nSpringfield, IL"]
    data = "".join(f'{id},"{name}"{ending}' for id, name in [("id", "name"), *enumerate(names)])
    assert names_in(imported(data.encode(), tuning, key="id")) == names
    exported = f'key,"a\rb"{ending}"c\rd","e\r\r\nf"{ending}"g",1{ending}'
    assert imported(exported.encode(), tuning) == {"c\rd": {"a\rb": "e\r\r\nf"}, "g": {"a\rb": 1}}


@pytest.mark.parametrize("block_bytes", [8, 9, 10, 11, 12, 13, 1 << 20])
def test_a_quoted_crlf_is_kept_where_rows_end_in_a_carriage_return(block_bytes, tuning, monkeypatch):
    monkeypatch.setattr("bucketlog.transfer.source._BLOCK_BYTES", block_bytes)
    data = b'id,name\r0,"a\r\nb"\r1,"a\nb"\r\n2,c\n3,"\r\n\r\n"\r\r4,d\r'
    assert names_in(imported(data, tuning, key="id")) == ["a\r\nb", "a\nb", "c", "\r\n\r\n", "d"]
    with pytest.raises(InvalidInput, match="Line 12:"):
        imported(data + b"5\r", tuning, key="id")


@pytest.mark.parametrize("keys", [[n % 7 for n in range(50)], [*range(49), 0], [1, 1, 2], [1, 2, 2, 3]])
def test_repeated_keys_are_refused_or_counted(keys, tuning):
    data = b"id,name\n" + b"".join(b"%02d,%d\n" % (key, n) for n, key in enumerate(keys))
    repeated = "|".join(f"{key:02}" for key in keys if keys.count(key) > 1)
    with pytest.raises(InvalidInput, match=f"{len(keys)} records but only {len({*keys})} dis.*: '({repeated})'"):
        imported(data, tuning, key="id")

    async def story():
        with World(tuning=tuning) as world:
            db = (await world.start("a")).db
            return await db.import_file(io.BytesIO(data), key="id", duplicates="last"), await contents(db)

    done, records = run(story())
    assert (done.records, done.duplicates) == (len({*keys}), len(keys) - len({*keys}))
    assert {int(key): int(row["name"]) for key, row in records.items()} == {key: n for n, key in enumerate(keys)}


@pytest.mark.parametrize(
    ("key", "documents", "keys"),
    [
        ("_id", [{"_id": {"$oid": "5f1"}, "n": 1.5}, {"_id": 7}, {"_id": "é"}], ["5f1", "7", "é"]),
        ("user.id", [{"user": {"id": "a"}}, {"user.id": "b", "user": {"id": "c"}}], ["a", "b"]),
    ],
)
def test_plain_documents_take_their_key_from_a_field(key, documents, keys, tuning):
    data = ("\n\n\n" + "".join(json.dumps(document) + "\r\n" for document in documents)).encode()
    assert imported(data, tuning, key=key, prefix="p/") == dict(zip([f"p/{k}" for k in keys], documents, strict=True))


@pytest.mark.parametrize("odd", ["-0E0", "[1, -0E0, 2]", '"a,-0E0,b"'])
def test_no_value_is_cut_where_a_batch_is_joined(odd, tuning):
    values = [odd, odd, "[1, 2]", odd]
    data = "".join(f'{{"key": "{n}", "value": {value}}}\n' for n, value in enumerate(values))
    assert list(imported(data.encode(), tuning).values()) == list(map(json.loads, values))


def test_a_prefix_goes_before_every_key(tuning):
    assert imported(b'{"key": "a", "value": 1}', tuning, prefix="p/") == {"p/a": 1}
    assert imported(b"id\na", tuning, key="id", prefix="p/") == {"p/a": {"id": "a"}}


def test_unnamed_and_repeated_columns_get_names(tuning):
    data = b'"",id,n,n,n_2,,\n0,a,1,2,3,x,\n'
    row = {"column_1": "0", "id": "a", "n": "1", "n_3": 2, "n_2": "3", "column_6": "x"}
    assert imported(data, tuning, key="id", types={"n_3": "int"}) == {"a": row}
    assert list(imported(data, tuning, key="column_1")) == ["0"]


@pytest.mark.parametrize("first", ["sep=;\r\n", '\ufeff"sep=;"\n', "\nSEP=;;\n"])
def test_a_sep_line_names_the_delimiter(first, tuning):
    assert imported(f"{first}id;a,b,id\nk;1,5\n".encode(), tuning, key="id") == {"k": {"id": "k", "a,b,id": "1,5"}}


@pytest.mark.parametrize("name", ["Zoë €", "Zoe"])
@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le", "utf-16-be", "utf-32", "cp1252", "mac-roman"])
def test_an_encoding_is_named_and_never_guessed(encoding, name, tuning):
    text = f"id\tname\r\n0\t{name}\r\n"
    data = gzip.compress(text.encode(encoding))
    if text.encode(encoding) != text.encode():
        with pytest.raises(InvalidInput, match="--encoding"):
            imported(data, tuning, key="id")
    assert names_in(imported(data, tuning, key="id", encoding=encoding)) == [name]


@pytest.mark.parametrize(
    ("data", "options", "message"),
    [
        (b'{"id": 1}\n{"name": 2}', {"key": "id"}, "Line 2: .*no field 'id'.*It has 'name'"),
        (b'{"id": 1.5}', {"key": "id"}, "Line 1: .*text or a whole number, not 1.5"),
        (b'{"id": null}', {"key": "id"}, "Line 1: .*not null"),
        (b'{"id": ""}', {"key": "id", "prefix": "p/"}, "Line 1: .*must not be empty"),
        (b'[\n{"id": 1}]', {"key": "id"}, "Line 1: .*jq -c"),
        (b'{"id": 1}', {}, "Line 1: .*with --key"),
        (b'{"id": 1}', {"key": "id", "types": {"id": "int"}}, "are for CSV"),
        (b'{"id": 1, "n": 1, "n": 2}', {"key": "id"}, "Line 1: .*repeats a field: 'n'"),
        (b'{"key": "a", "value": {"n": 1, "n": 2}}', {}, "Line 1: .*repeats a field: 'n'"),
        (b'{"key": "a", "value": 1, "key": "b", "value": 2}', {}, "Line 1: .*repeats a field"),
        (b'id,j\na,"{""n"":1,""n"":2}"', {"key": "id", "types": {"j": "json"}}, "Line 2: .*no field repeated"),
        (b"id\na\n\x81\n", {"key": "id", "encoding": "cp1252"}, "Line 3: This is not cp1252"),
        ("id\na\nb".encode("utf-16")[:-1], {"key": "id", "encoding": "utf-16"}, "Line 3: This is not utf-16"),
        (b"id,size\n,cm\na,1", {"key": "id"}, "Line 2: .*nothing in 'id'"),
        (b"Report\nid,size\na,1", {"key": "id"}, "Line 1: .*only 'Report'.*lines above the header"),
        (b"id\n", {"key": "id", "encoding": "hex"}, "no encoding 'hex'"),
        (b"id\n", {"key": "id", "quoting": "single"}, "no quoting 'single'"),
        (b"id\n", {"key": "id", "duplicates": "first"}, "Choose refuse or last"),
    ],
)
def test_a_refusal_names_its_cause(data, options, message, tuning):
    with pytest.raises(InvalidInput, match=message):
        imported(data, tuning, **options)


def test_a_csv_that_may_be_an_export_loses_no_apostrophe_unasked(tuning):
    data = b"""key,value\n"a","'@' is missing"\n"""
    with pytest.raises(InvalidInput, match=r"--quoting export.*--quoting double"):
        imported(data, tuning, key="key")
    assert imported(data, tuning, key="key", quoting="double")["a"]["value"] == "'@' is missing"
