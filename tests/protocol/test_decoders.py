"""Damage to any of our formats gives Corrupt: never another error, and never different contents."""

import struct
from contextlib import suppress
from functools import partial
from hashlib import sha256
from random import Random

import msgspec
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from bucketlog.errors import Corrupt, Error
from bucketlog.protocol import encoding
from bucketlog.protocol.encoding import Kind, wrap
from bucketlog.protocol.frames import (
    Draft,
    Note,
    Verdict,
    attachment_payload,
    attachment_writes,
    decode_frame,
    encode_attachment,
)
from bucketlog.protocol.head import CombinerInfo, HeadBytes, Tail, first_head
from bucketlog.protocol.manifest import Manifest, decode_manifest
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import Post, Proposal, Request, decode_posts, new_id
from bucketlog.protocol.records import Writes
from bucketlog.protocol.segments import decode_segment, encode_segment
from bucketlog.tuning import Tuning

START = genesis(b"s" * 16, b"l" * 8, 100.0)
STORE = START.store_id


def head_with(rounds):
    head, random = first_head(START), Random(1)
    for number in range(rounds):
        draft = Draft(START.lineage, head.position.commit, bytes(16))
        draft.decide(new_id(number, 9, random), Verdict.CONFLICT, Note(key=b"k"))
        draft.decide(new_id(number, 9, random), Verdict.COMMITTED, Note("ann", "hello"))
        draft.changes.extend([b"a", b"b"], [b"1", None], [draft.commit] * 2)
        head = head.then(draft.frame(head.position, 101.0), head.index, CombinerInfo(b"c", 2, 3), Tuning())
    return head


HEAD = head_with(3)
SEGMENT_REF, SEGMENT = encode_segment("key", STORE, HEAD.frames)
WRITES = Writes([b"a", b"b"], [b"1", None])
POST = Post(b"w", 1.0, [Proposal(bytes(16), 0, START.chain, "ann", Request(WRITES), b"w")])


def only_post(data):
    """A whole second post is no damage to an inbox object, which may carry several."""
    post, *carried = decode_posts(STORE, data)
    if carried:
        raise Corrupt("there is another post")
    return post


FORMATS = {
    "head": (HEAD.encode(), lambda data: HeadBytes(data).whole()),
    "frame": (HEAD.frames[0].data, decode_frame),
    "segment": (SEGMENT, partial(decode_segment, SEGMENT_REF, STORE)),
    "paged attachment": (
        encode_attachment(WRITES, START, paged=True),
        lambda data: attachment_writes(attachment_payload(STORE, data)),
    ),
    "attachment": (encode_attachment(WRITES, START), lambda data: attachment_writes(attachment_payload(STORE, data))),
    "post": (POST.encode(START), only_post),
    "manifest": (Manifest(START, []).encode(), partial(decode_manifest, STORE)),
}
each_format = pytest.mark.parametrize("name", FORMATS)


def test_formats_decode_to_what_was_encoded():
    decoded = {name: decode(data) for name, (data, decode) in FORMATS.items()}
    assert decoded["head"] == HEAD
    assert decoded["segment"] == HEAD.frames
    assert decoded["attachment"] == WRITES
    assert decoded["post"] == POST


@each_format
def test_every_flipped_bit_is_found(name):
    data, decode = FORMATS[name]
    for bit in range(8 * len(data)):
        damaged = bytearray(data)
        damaged[bit // 8] ^= 1 << bit % 8
        with pytest.raises(Corrupt):
            decode(bytes(damaged))


@each_format
def test_every_truncation_and_extension_is_found(name):
    data, decode = FORMATS[name]
    for damaged in [data[:length] for length in range(len(data))] + [data + b"\0", data + data]:
        with pytest.raises(Corrupt):
            decode(damaged)


@each_format
@given(st.integers(0), st.integers(0, 40), st.binary(max_size=40))
def test_splices_are_found(name, at, removed, inserted):
    data, decode = FORMATS[name]
    at %= len(data)
    if (damaged := data[:at] + inserted + data[at + removed :]) != data:
        with pytest.raises(Corrupt):
            decode(damaged)


@pytest.mark.parametrize(
    ("name", "kind"),
    [("head", Kind.FRONT), ("segment", Kind.SEGMENT), ("attachment", Kind.ATTACHMENT), ("post", Kind.POST)],
)
@given(st.binary(max_size=200))
def test_nonsense_under_a_good_checksum_is_corrupt(name, kind, payload):
    with pytest.raises(Corrupt):
        FORMATS[name][1](wrap(kind, STORE, START.lineage, payload))


@settings(max_examples=500)
@given(st.integers(16, len(HEAD.frames[0].data) - 1), st.integers(1, 255))
def test_a_malformed_frame_with_a_good_checksum_raises_only_corrupt(at, flip):
    data = bytearray(HEAD.frames[0].data)
    data[at] ^= flip
    data[:16] = sha256(data[16:]).digest()[:16]
    with suppress(Corrupt):
        frame = decode_frame(bytes(data))
        assert [frame.decision_on(id).id for id in frame.ids()] == frame.ids()
        assert len(frame.changes({}).keys) == 2


def test_any_trailing_range_of_head_gives_all_that_is_lacking_or_nothing():
    data = HEAD.encode()
    for count, held in enumerate([START, *(frame.position(STORE) for frame in HEAD.frames)]):
        lacking = HEAD.frames[count:]
        least = sum(frame.size for frame in lacking) + len(HEAD.header().trailer())
        for length in range(len(HEAD.header().trailer()), len(data) + 1):
            found = Tail(data[-length:], len(data)).after(held)
            assert found == ((HEAD.header(), lacking) if length >= least else None)


def test_pieces_of_two_heads_cannot_be_mixed():
    older, newer = HEAD.encode(), head_with(4).encode()
    frames_at, trailer_bytes = older.index(HEAD.frames[0].data), len(HEAD.header().trailer())
    for mixed in newer[:frames_at] + older[frames_at:], older[:-trailer_bytes] + newer[-trailer_bytes:]:
        with pytest.raises(Corrupt):
            HeadBytes(mixed).whole()
    with pytest.raises(Corrupt):
        Tail(older[:-trailer_bytes] + newer[-trailer_bytes:], len(older)).after(START)


def test_a_compression_bomb_is_refused_unexpanded():
    claims_a_terabyte = b"\x28\xb5\x2f\xfd\xe0" + struct.pack("<Q", 1 << 40) + b"\x01\x00\x00"
    assert zstandard.frame_content_size(claims_a_terabyte) == 1 << 40
    with pytest.raises(Corrupt, match="impossible size"):
        encoding.expand(claims_a_terabyte)


def test_an_object_of_another_store_is_refused():
    with pytest.raises(Corrupt, match="another store"):
        decode_posts(b"x" * 16, POST.encode(START))


def test_a_later_format_asks_for_an_upgrade():
    data = msgspec.structs.replace(HEAD, format=encoding.FORMAT_VERSION + 1).encode()
    with pytest.raises(Error, match="Upgrade"):
        HeadBytes(data)
