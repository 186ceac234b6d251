"""Input that would lose a write, or that no reader could take, is refused before anything is sent."""

import pytest

from bucketlog.errors import InvalidInput
from bucketlog.protocol import documents


def nested(levels, wrap):
    value = 1
    for _ in range(levels):
        value = wrap(value)
    return value


@pytest.mark.parametrize(
    "fields",
    [
        {"delete": 5},
        {"put": {"k": 1}, "add": {"k": 1}},
        {"delete": ["k"], "add": {"k": 1}},
        {"message": "m" * (documents.MAX_MESSAGE_BYTES + 1)},
    ],
)
def test_a_malformed_commit_is_refused(fields):
    with pytest.raises(InvalidInput):
        documents.build_request(**fields)


@pytest.mark.parametrize("limit", ["MAX_COMMIT_RECORDS", "MAX_COMMIT_BYTES"])
def test_a_commit_over_a_limit_is_refused_whole(limit, monkeypatch):
    monkeypatch.setattr(documents, limit, 2)
    assert documents.build_request(put={"a": 1}).writes.keys == [b"a"]
    with pytest.raises(InvalidInput):
        documents.build_request(put={"a": 1, "b": 2, "c": 3})


@pytest.mark.parametrize(
    "text", ["{", "[" * 100_000, "[]", '{"putt": {}}', '{"put": {"a": 1}, "put": {"b": 2}}'], ids=len
)
def test_a_malformed_transaction_is_refused(text):
    with pytest.raises(InvalidInput):
        documents.parse_transaction(text)


def test_text_that_is_not_json_is_not_taken_for_null():
    for text in "{", "[" * 100_000:
        with pytest.raises(InvalidInput):
            documents.parse_json(text, "The value")


@pytest.mark.parametrize("limit", [-1, 1.5, True, 2**63])
def test_a_limit_is_a_whole_number(limit):
    with pytest.raises(InvalidInput):
        documents.require_limit(limit)


@pytest.mark.parametrize("wrap", [lambda inner: [inner], lambda inner: {"k": inner}])
def test_a_value_may_be_wide_but_not_too_deep(wrap):
    wide = [nested(documents.MAX_NESTING - 1, wrap)] * 3
    assert documents.decode_value(documents.encode_value(wide, "k")) == wide
    with pytest.raises(InvalidInput):
        documents.encode_value([wide], "k")
