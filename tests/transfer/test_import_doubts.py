"""Files and streams that could be misread are read rightly, or refused."""

import asyncio
import csv
import io
import os
import tarfile
import threading
from contextlib import suppress

import pytest
from transfer.transfer_helpers import TINY, imported, lines_of, numbered

import bucketlog
from bucketlog import InvalidInput, aio
from bucketlog.protocol.documents import encode_value, parse_json
from bucketlog.protocol.json_text import decode_value
from bucketlog.protocol.numbers import ExactFloat
from bucketlog.tuning import Tuning

LONG_FRACTION = "0." + "7" * 5000


@pytest.fixture(params=[Tuning(), TINY], ids=["whole", "chunked"])
def tuning(request):
    return request.param


@pytest.mark.parametrize(
    "table",
    [
        b"id,price,stock,note\n1,950,7,new\n2,1,250,4,\n3,80,2,\n",
        b"id,price,stock,note\n2,1,250,4,\n1,950,7,new\n",
        b"id,price,stock,note\n1,950,7,new,\n2,1,250,4,,\n",
        b'id,name,city,note\n1,Ann,Rome,new\n2, "Smith, John",Paris,\n',
    ],
)
def test_an_unquoted_comma_shifts_no_cell(table, tuning):
    with pytest.raises(InvalidInput, match="this row has"):
        imported(table, tuning, key="id")


def test_every_row_may_end_in_a_spare_comma(tuning):
    rows = {"1": {"id": "1", "item": "nut"}, "2": {"id": "2", "item": ""}}
    assert imported(b"id,item\n1,nut,\n2,,\n", tuning, key="id") == rows


@pytest.mark.parametrize(
    "table",
    [
        b'id,item\n1,"pipe\n2,nut,\n3,bolt 12"\n4,washer\n',
        b'id,item,,\n1,"pipe\n2,nut\n3,bolt 12"\n4,washer\n',
        b'id,item\n1,"pipe\n2, nut\n3, bolt 12"\n4, washer\n',
    ],
)
def test_stray_quotes_swallow_no_row_of_an_untidy_table(table, tuning):
    with pytest.raises(InvalidInput, match="--quoting"):
        imported(table, tuning, key="id")


def test_an_inch_mark_shows_that_a_tsv_files_quotes_are_text(tuning):
    titles = ['Rail 36"', '"Heroes"', '""', "Nail"]
    table = "id\ttitle\n" + "".join(f"{n}\t{title}\n" for n, title in enumerate(titles))
    assert [row["title"] for row in imported(table.encode(), tuning, key="id").values()] == titles


def test_an_inch_mark_far_below_a_quoted_cell_is_refused():
    filler = "".join(f"{n}\t{'x' * 2000}\n" for n in range(1, 1200))
    with pytest.raises(InvalidInput, match="--quoting"):
        imported(f'id\ttitle\n0\t"Heroes"\n{filler}last\tRail 36"\n'.encode(), Tuning(import_chunk_lines=100), key="id")


def test_a_gzip_file_cut_to_nothing_is_refused(tmp_path):
    (path := tmp_path / "dump.jsonl.gz").touch()
    with pytest.raises(InvalidInput, match="cut short"):
        imported(path)


def test_a_dot_between_thousands_is_not_a_decimal_point():
    with pytest.raises(InvalidInput, match=r"'12\.000'"):
        imported(b"id;n\na;12.000\n", key="id", types={"n": "int"})
    rows = imported(b"id;n\na;41.0\nb;0.000\nc;1200.000\n", key="id", types={"n": "int"})
    assert [row["n"] for row in rows.values()] == [41, 0, 1200]


def test_a_stored_number_that_is_out_of_range_rounds_no_other():
    exact = "0.12345678901234567890123"
    values = decode_value(f"[{exact},1e-{'9' * 19},{LONG_FRACTION}]".encode())
    assert list(map(repr, values)) == [exact, "0.0", LONG_FRACTION]


@pytest.mark.parametrize(
    "write",
    [
        lambda: parse_json(LONG_FRACTION, "The value"),
        lambda: encode_value(ExactFloat(LONG_FRACTION), "k"),
        lambda: imported(f'{{"key":"k","value":{LONG_FRACTION}}}'.encode()),
    ],
)
def test_a_fraction_past_the_limit_is_refused(write):
    with pytest.raises(InvalidInput, match="4,300 characters"):
        write()


class Pipe(io.FileIO):
    """One end of a non-blocking pipe, which tells when it would have had to wait."""

    def __init__(self, descriptor, mode):
        super().__init__(descriptor, mode)
        os.set_blocking(descriptor, False)
        self.was_blocked = threading.Event()

    def _noting(self, result):
        if result is None:
            self.was_blocked.set()
        return result

    def read(self, size):
        return self._noting(super().read(size))

    def write(self, data):
        return self._noting(super().write(data))


def test_non_blocking_pipes_carry_every_record(url, tmp_path):
    lines, exported = lines_of(numbered(10_000)), []
    bucketlog.init(url, tmp_path)

    def feed(ours, theirs):
        with theirs:
            ours.was_blocked.wait(60)
            theirs.write(lines)

    def drain(ours, theirs):
        with theirs:
            ours.was_blocked.wait(60)
            exported.extend(theirs)

    with bucketlog.open(tmp_path) as db:
        reading, writing = os.pipe()
        with Pipe(reading, "r") as ours:
            threading.Thread(target=feed, args=[ours, open(writing, "wb")], daemon=True).start()  # noqa: SIM115
            assert db.import_file(ours).records == 10_000
        reading, writing = os.pipe()
        with Pipe(writing, "w") as ours:
            (thread := threading.Thread(target=drain, args=[ours, open(reading, "rb")])).start()  # noqa: SIM115
            assert db.export(ours).records == 10_000
        thread.join()
        assert len(exported) == 10_000


@pytest.mark.parametrize("call", ["import_file", "export"])
async def test_a_cancelled_call_has_let_go_of_its_file_when_it_raises(call, url, tmp_path):
    began, may_go_on, uses = threading.Event(), threading.Event(), []

    class Slow(io.BytesIO):
        def _use(self, method, argument):
            began.set()
            may_go_on.wait(60)
            uses.append("used")
            return method(argument)

        def read(self, size):
            return self._use(super().read, size)

        def write(self, data):
            return self._use(super().write, data)

    await aio.init(url, tmp_path)
    async with aio.open(tmp_path) as db:
        await db.put("k", 1)
        task = asyncio.create_task(getattr(db, call)(Slow(lines_of(numbered(100)))))
        await asyncio.to_thread(began.wait)
        task.cancel()
        for _ in range(100):
            await asyncio.sleep(0)
        assert not task.done()
        may_go_on.set()
        with suppress(asyncio.CancelledError):
            await task
        assert task.cancelled() and uses


@pytest.mark.parametrize("delimiter", ",\t")
@pytest.mark.parametrize("rows", [[["a", "one\ntwo", ""], ["b", 'Rail 36" long', ""]], [["a", "t\tu", ""]]])
def test_a_sound_table_with_an_empty_last_column_is_read_as_written(rows, delimiter, tuning):
    csv.writer(text := io.StringIO(), delimiter=delimiter).writerows([["id", "note", ""], *rows])
    expected = {id: {"id": id, "note": note} for id, note, _ in rows}
    assert imported(text.getvalue().encode(), tuning, key="id") == expected


def test_streams_that_lack_some_methods_still_serve(url, tmp_path):
    class Counting(io.RawIOBase):
        size = 0

        def write(self, data):
            self.size += len(data)

    with tarfile.open(tmp_path / "dump.tar", "w") as archive:
        (member := tarfile.TarInfo("dump.jsonl")).size = len(lines := b'{"key":"k","value":1}\n')
        archive.addfile(member, io.BytesIO(lines))
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, tarfile.open(tmp_path / "dump.tar", "r|") as archive:
        assert db.import_file(archive.extractfile(archive.next())).records == 1
        assert db.export(sink := Counting()).records == 1 and sink.size == len(lines)


def test_a_tsv_that_escapes_its_quotes_is_refused_if_a_cell_looks_like_rows(tuning):
    rows = [["id", "note", "z"], ["a", 'say "hi"', "x"], ["b", "p\tq\nr\ts", "y"]]
    csv.writer(text := io.StringIO(), delimiter="\t").writerows(rows)
    with pytest.raises(InvalidInput, match="--quoting double"):
        imported(text.getvalue().encode(), tuning, key="id")


@pytest.mark.parametrize("header", [b"id,last,first", b"last,id,first", b'\xef\xbb\xbf"id","last","first"'])
def test_a_second_file_with_its_columns_in_another_order_is_refused(header, tuning):
    with pytest.raises(InvalidInput, match=r"Line 3: .* another order"):
        imported(b"id,first,last\n1,Ann,Lee\n" + header + b"\n2,Kim,Bo\n", tuning, key="id")


def test_a_key_may_be_the_name_of_a_column(tuning):
    assert imported(b"id,note\nnote,text\n", tuning, key="id") == {"note": {"id": "note", "note": "text"}}


@pytest.mark.parametrize(
    "first, second",
    [
        (b",id,first,last\n0,1,Ann,Lee\n", b",id,last,first\n0,2,Kim,Bo\n"),
        (b"id,first,last,\n1,Ann,Lee,\n", b"id,last,first,\n2,Kim,Bo,\n"),
        (b"id,first,last\n1,Ann,Lee\n", b"ID,Last,First\n2,Kim,Bo\n"),
        (b"id,a,b\n1,2,3\n", b'"\xef\xbb\xbfid","b","a"\n4,5,6\n'),
        (b",id,a\n0,2,3\n", b"column_1,a,id\n4,5,6\n"),
        (b"id,a,b,\n1,2,3,\n", b"id,b,a\n4,5,6\n"),
        (b"id,a\xc2\xa0,b\n1,2,3\n", b"id,b,a\xc2\xa0\n4,5,6\n"),
        (b"id,a,,b\n1,2,,3\n", b"id,b,a,\n4,5,6,\n"),
        (b",id,a\n0,2,3\n", b"id,a,\n4,5,6\n"),
        (b"id,t,T\n1,Ann,Lee\n", b"id,T,t\n2,Kim,Bo\n"),
        (b"id,first,last\n1,Ann,Lee\n", b'id, "last", "first"\n2,Kim,Bo\n'),
    ],
)
def test_a_second_header_is_known_by_its_own_cells_in_any_case(first, second, tuning):
    with pytest.raises(InvalidInput, match=r"Line 3: .* another order"):
        imported(first + second, tuning, key="id")


@pytest.mark.parametrize(
    "text, options",
    [
        ("\ufeffJFK,1\n\ufeffLHR,2\n", {"key": "column_1", "header": False}),
        ("\ufeffid,n\nJFK,1\n\ufeffid,n\nLHR,2\n", {"key": "id"}),
        ("sep=;\n\ufeffn;id\n1;JFK\n", {"key": "id"}),
    ],
)
def test_a_later_byte_order_mark_becomes_part_of_no_key_or_name(text, options, tuning):
    with pytest.raises(InvalidInput, match="byte-order mark"):
        imported(text.encode(), tuning, **options)


@pytest.mark.parametrize("text", ['id,title\n1,12" single\n2,"Heroes"\n', 'id,title,size (")\n2,"Heroes",12\n'])
@pytest.mark.parametrize("delimiter", ",|\t")
def test_a_stray_quote_puts_the_quotes_of_other_cells_in_doubt(text, delimiter, tuning):
    data = text.replace(",", delimiter).encode()
    if delimiter != "\t" or "size" in text:
        with pytest.raises(InvalidInput, match="--quoting none"):
            imported(data, tuning, key="id")
    assert imported(data, tuning, key="id", quoting="none")["2"]["title"] == '"Heroes"'
    assert imported(data, tuning, key="id", quoting="double")["2"]["title"] == "Heroes"


def test_a_byte_order_mark_inside_quotes_is_text(tuning):
    data = 'text,id\n"\ufeffusing System;",a\n'.encode()
    assert imported(data, tuning, key="id") == {"a": {"text": "\ufeffusing System;", "id": "a"}}


def test_spare_delimiters_do_not_hide_a_stray_quote(tuning):
    with pytest.raises(InvalidInput, match="--quoting none"):
        imported(b'id,title\n1,12" single,\n2,"Heroes",\n', tuning, key="id")


@pytest.mark.parametrize(
    ("rows", "as_text", "as_quoted"),
    [
        (b'b\t"p\tq\nr\ts"\ty\n', ['"p', 's"'], ["p\tq\nr\ts"]),
        (b'a\t"Heroes"\tx\r\nb\tLow\ty\r\n', ['"Heroes"', "Low"], ["Heroes", "Low"]),
        (b'a\t"say ""hi"""\tx\nb\tRail 36"\ty\n', ['"say ""hi"""', 'Rail 36"'], ['say "hi"', 'Rail 36"']),
    ],
)
def test_a_tsv_with_two_readings_is_refused_until_one_is_chosen(rows, as_text, as_quoted, tuning):
    data = b"id\tnote\tz\n" + rows
    with pytest.raises(InvalidInput, match=r"--quoting none.*--quoting double"):
        imported(data, tuning, key="id")
    for quoting, notes in ("none", as_text), ("double", as_quoted):
        assert [row["note"] for row in imported(data, tuning, key="id", quoting=quoting).values()] == notes


@pytest.mark.parametrize("data", [b'"id"\t"note"\n"a"\t"Lee, Ann"\n', b'id\tnote\na\t"Lee, Ann"\n'])
def test_a_tsv_from_a_program_that_quotes_needs_no_choice(data, tuning):
    assert imported(data, tuning, key="id") == {"a": {"id": "a", "note": "Lee, Ann"}}


@pytest.mark.parametrize("ending", ["\n", "\r\n"])
def test_a_quoted_carriage_return_in_the_first_row_changes_no_cell(ending, tuning):
    data = f'id,"a\rb"{ending}1,"c\rd"{ending}'.encode()
    assert imported(data, tuning, key="id") == {"1": {"id": "1", "a\rb": "c\rd"}}


@pytest.mark.parametrize(
    ("table", "last_row"),
    [
        (b"id,price\n1,950\n2,12", ["2", "12"]),
        (b"id,name\na,Ann\ncode,town\n", ["code", "town"]),
        (b"id,price,stock,note\n1,1,950,7,\n2,1,250,4,\n", ["2", "1", "250", "4"]),
        (b'id,item\n0,nail\n1,"pipe\n2, nut\n3, bolt 12"\n', ["1", "pipe\n2, nut\n3, bolt 12"]),
        (b'id\tnote\na\t"Yes, please"\n', ["a", "Yes, please"]),
    ],
)
def test_the_bytes_of_a_sound_table_are_read_by_the_standard(table, last_row, tuning):
    assert [*imported(table, tuning, key="id")[last_row[0]].values()] == last_row
