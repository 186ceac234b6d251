"""The versions of a mirror's object, and the rule by which one replaces another. There is no I/O here.

A version is the bytes of one `head`, and then a label, which is repeated in short before each of its sections.
The mirror orders nothing and saves nothing, so the rules only keep it from saying what is false:

1. A `head` is copied only once its swap has succeeded. Where the server may swap twice, its rounds must all be saved.
   Elsewhere the last may lack its spare, so a copy never confirms it.
2. A version is replaced under `If-Match`, either by a later round, or by a `head` that was asked for after that very
   version was seen. So a slow copier cannot take the mirror back, and yet whatever it holds can be mended.
3. A missing object is created empty. So once it is deleted, no request that was under way can bring records back.
4. A label *vouches* against the versions that its copier knew to have been replaced when it asked for `head`. Whoever
   found one of those by a poll may conclude that this version holds all that was saved before the poll was sent.
"""

import struct
from typing import Final, NamedTuple

from msgspec import Struct
from xxhash import xxh3_64_digest

from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.head import HEADER_ROOM
from bucketlog.protocol.sections import LABEL_BYTES, read_directory

KEPT_IDS: Final = 6
_BUSY_KEPT_IDS: Final = 18  # a busy log has 14 versions a second, and a far follower's polls may be a second apart
_CHECKSUM_BYTES: Final = 8
_COVERED_BYTES: Final = 9  # at the end of `head`, where its own checksum covers its last round
_SIZE_BYTES: Final = 2
ID_BITS: Final = 32
_SHORT: Final = struct.Struct(f"<QIBB2x{_BUSY_KEPT_IDS}I")  # round, time, the number of ids, `vouches_from`, ids


class Label(Struct, frozen=True, array_like=True, gc=False):
    ids: list[int]  # its own, and then those before it. They are random, since a count would repeat after a rollback
    vouches_from: int  # a place in `ids`
    round: int
    head_etag: str  # in the store's bucket
    time: int  # when that `head` was asked for, by the bucket's clock

    @property
    def id(self) -> int:
        return self.ids[0]

    def vouches_against(self, id: int) -> bool:
        return id in self.ids[self.vouches_from :]


class Version(NamedTuple):
    etag: str  # in the mirror
    label: Label | None  # None if it is empty or damaged, or was made under another token


class Offer(NamedTuple):
    """A `head` that may be copied."""

    body: bytes
    round: int
    etag: str
    time: float
    seen: Version | None  # in the mirror, before that `head` was asked for
    is_busy: bool = False  # with several writers at once


def label_for(offer: Offer, replaced: Version, id: int) -> Label | None:
    """None if the offer may not replace that version."""
    old, seen = replaced.label, offer.seen
    if seen != replaced and not (old and old.round < offer.round):
        return None
    ids = [id, *(old.ids if old else ())][: _BUSY_KEPT_IDS if offer.is_busy else KEPT_IDS]
    vouches_from = ids.index(seen.label.id) + 1 if seen and seen.label and seen.label.id in ids else len(ids)
    return Label(ids, vouches_from, offer.round, offer.etag, int(offer.time))


def with_label(head: bytes, label: Label, token: bytes) -> bytes:
    payload, head = pack(label), _with_short_labels(head, label, token)
    return head + payload + _checksum(head, payload, token) + len(payload).to_bytes(_SIZE_BYTES, "little")


def label_places(head: bytes) -> list[slice]:
    """Of the short labels in a whole `head`, which has zeros there."""
    return [slice(row.offset - LABEL_BYTES, row.offset) for row in read_directory(head[HEADER_ROOM:]).values()]


def _with_short_labels(head: bytes, label: Label, token: bytes) -> bytes:
    if not (places := label_places(head)):
        return head
    ids, data = [*label.ids, *[0] * _BUSY_KEPT_IDS][:_BUSY_KEPT_IDS], bytearray(head)
    payload = _SHORT.pack(label.round, label.time % (1 << 32), len(label.ids), label.vouches_from, *ids)
    for place in places:
        data[place] = payload + _short_checksum(payload, head[place.stop : place.stop + _CHECKSUM_BYTES], token)
    return bytes(data)


def short_label_in(data: bytes, token: bytes) -> Label | None:
    """`data` is a version from the start of one. It has no ETag of `head`."""
    payload, checksum = data[: _SHORT.size], data[_SHORT.size : LABEL_BYTES]
    if checksum != _short_checksum(payload, data[LABEL_BYTES : LABEL_BYTES + _CHECKSUM_BYTES], token):
        return None
    round, time, count, vouches_from, *ids = _SHORT.unpack(payload)
    return Label(ids[:count], vouches_from, round, "", time)


def _short_checksum(payload: bytes, of_section: bytes, token: bytes) -> bytes:
    return xxh3_64_digest(token + of_section + payload)


def split_label(data: bytes, token: bytes) -> tuple[bytes, Label | None]:
    """`data` is a version from any offset to its end. Gives its part of `head`, which is yet to be checked."""
    end = max(0, len(data) - _SIZE_BYTES - _CHECKSUM_BYTES)
    start = max(0, end - int.from_bytes(data[-_SIZE_BYTES:], "little"))
    head, payload = data[:start], data[start:end]
    return head, unpack(payload, Label) if data[end:-_SIZE_BYTES] == _checksum(head, payload, token) else None


def _checksum(head: bytes, payload: bytes, token: bytes) -> bytes:
    return xxh3_64_digest(token + head[-_COVERED_BYTES:] + payload)
