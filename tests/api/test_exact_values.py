"""No digit or field of a value is lost on its way in or out."""

import copy
import io
import json
from decimal import Decimal
from fractions import Fraction

import pytest
from hypothesis import given
from hypothesis import strategies as st

import bucketlog
from bucketlog import Conflict, InvalidInput
from bucketlog.protocol.documents import decode_value, encode_value, parse_json

LONG = "12345678901234567890.12"


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, follow=False) as db:
        yield db


def stored(db):
    db.export(lines := io.BytesIO())
    records = (line.split(',"value":', 1) for line in lines.getvalue().decode().splitlines())
    return {json.loads(key[7:]): value[:-1] for key, value in records}


def store(db, key, text):
    db.import_file(io.BytesIO(f'{{"key": "{key}", "value": {text}}}'.encode()))


@pytest.mark.parametrize("text", [LONG, "0.10000000000000001", "1E-999", "9007199254740993.0"])
def test_what_was_read_is_written_back_unchanged(db, text):
    store(db, "a", document := f'{{"n":[{text},0.5]}}')
    db.put("got", db.get("a").value)
    db.put("scanned", copy.deepcopy(next(db.scan("a")).value))
    db.transact(lambda tx: tx.put("transacted", tx.get("a").value))
    db.put("given", {"n": (Decimal(text), 0.5)})
    assert stored(db) == dict.fromkeys(["a", "got", "scanned", "transacted", "given"], document)


def test_a_long_number_serves_as_a_float_and_keeps_its_digits(db):
    store(db, "a", LONG)
    number = db.get("a").value
    assert (str(number), f"{number:,.1f}", int(number)) == (LONG, "12,345,678,901,234,567,890.1", 12345678901234567890)
    assert number == number.decimal == Decimal(LONG)
    assert number in {db.get("a").value}
    assert number - 0.01 < number < 0.01 + number
    assert [str(number + 1), str(1 - number)] == ["12345678901234567891.12", "-12345678901234567889.12"]
    assert number * 0.5 == float(LONG) / 2
    assert number != float(LONG)
    assert number != float("nan")


@given(st.floats(allow_nan=False, allow_infinity=False))
def test_a_float_comes_back_a_plain_float(number):
    found = decode_value(encode_value(number, "k"))
    assert (type(found), repr(found)) == (float, repr(number))


@given(st.from_regex(r"-?(0|[1-9][0-9]{0,22})(\.[0-9]{1,22})?([eE](-[0-9]{1,3}|\+?[0-9]{1,2}))?", fullmatch=True))
def test_any_number_keeps_its_value(text):
    for read in parse_json(text, "It"), decode_value(text.encode()):
        assert Fraction(encode_value(read, "k").decode()) == Fraction(text)


SUMS = [
    ("100000000000000001", 1.0, "100000000000000002.0"),
    ("1e17", 1, "100000000000000001.0"),
    ("0.1", 0.2, "0.3"),
    (LONG, Decimal("0.01"), "12345678901234567890.13"),
    (LONG, -12345678901234567890, "0.12"),
    ("1.5", 1.5, "3.0"),
    ("1e300", 1e300, "2e+300"),
    ("2", 3, "5"),
    ("9" * 400, 1, "1" + "0" * 400),
]


@pytest.mark.parametrize(("held", "amount", "total"), SUMS, ids=range(len(SUMS)))
def test_sums_are_exact(db, held, amount, total):
    store(db, "a", held)
    store(db, "b", held)
    db.commit(add={"a": amount})
    db.transact(lambda tx: tx.add("b", amount))
    assert stored(db) == {"a": total, "b": total}


@pytest.mark.parametrize("held", ["1.7e308", "1e-9999", "null", "true"])
def test_a_sum_that_cannot_be_stored_writes_nothing(db, held):
    store(db, "a", held)
    for add in lambda: db.commit(add={"a": 1.7e308}), lambda: db.transact(lambda tx: tx.add("a", 1.7e308)):
        with pytest.raises(Conflict):
            add()
    assert stored(db) == {"a": held}


@pytest.mark.parametrize(
    "value",
    [{1: "a", "1": "b"}, [{"in": {None: 1, "null": 2}}], {True: 1, "true": 1}, Decimal("NaN"), Decimal("1e999"), {1}],
)
def test_a_value_that_json_cannot_hold_is_refused(db, value):
    with pytest.raises(InvalidInput, match="'k' is not a JSON document"):
        db.put("k", value)
    assert stored(db) == {}


def test_keys_that_are_not_text_and_do_not_collide_become_text(db):
    db.put("k", {1: "a", 2.5: (1, 2), None: "é", False: {}})
    assert stored(db) == {"k": '{"1":"a","2.5":[1,2],"null":"é","false":{}}'}


@pytest.mark.parametrize("text", ['{"a":1,"a":2}', '[{"x":{"a":"::","\\u0061":2}}]', '{"a":1,"a":"\\u003A"}'])
def test_a_repeated_field_is_refused(text):
    with pytest.raises(InvalidInput, match="repeats a field: 'a'"):
        parse_json(text, "The value")


def test_an_escaped_colon_is_no_repeated_field():
    assert parse_json('{"a":"\\u003a","b":{"a":1}}', "The value") == {"a": ":", "b": {"a": 1}}
