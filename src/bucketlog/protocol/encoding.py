"""The checksummed envelope around every object, and the msgpack and zstd inside it."""

import enum
import struct
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Final, TypeVar

import msgspec
import zstandard
from xxhash import xxh3_128_digest

from bucketlog.errors import Corrupt, Error, InvalidInput

T = TypeVar("T")

FORMAT_VERSION: Final = 4
FORMATS: Final = range(1, FORMAT_VERSION + 1)  # that this release reads
NO_LINEAGE: Final = bytes(8)
MAX_EXPANDED_BYTES: Final = 256 << 20

_MAGIC: Final = b"BKLG"
_CHECKSUM_BYTES: Final = 16
_DENSE_BYTES: Final = range(4 << 10, 512 << 10)  # less would not pay for the blocks, and more would hold up a round
_HEADER: Final = struct.Struct("<4sBB16s8sI")  # magic, format version, kind, store id, lineage, payload size
_ARRAY_16, _ARRAY_32 = 0xDC, 0xDD  # in msgpack
_ARRAY_HEADER_BYTES: Final = {_ARRAY_16: 3, _ARRAY_32: 5}
PAYLOAD_AT: Final = _HEADER.size
ENVELOPE_BYTES: Final = PAYLOAD_AT + _CHECKSUM_BYTES


class Kind(enum.IntEnum):
    FRONT = 1
    INDEX = 2
    SEGMENT = 3
    ATTACHMENT = 4
    MANIFEST = 5
    POST = 6
    HEARTBEAT = 7
    CENSUS = 8
    LOCAL_STATE = 9
    OUTLINE = 10
    BACKUP = 11
    CLOSED = 12
    ANSWER = 13
    DIRECTORY = 14
    PLACES = 15


class Envelope(msgspec.Struct, frozen=True):
    store_id: bytes
    lineage: bytes
    payload: bytes
    version: int


def wrap(kind: Kind, store_id: bytes, lineage: bytes, payload: bytes, version: int = 0) -> bytes:
    covered = _HEADER.pack(_MAGIC, version or FORMAT_VERSION, kind, store_id, lineage, len(payload)) + payload
    return covered + xxh3_128_digest(covered)


def checksum_of(envelope: bytes) -> bytes:
    return envelope[-_CHECKSUM_BYTES:]


def envelope_start(kind: Kind, store_id: bytes, version: int) -> bytes:
    """The first bytes of an envelope, by which to find one in a damaged object."""
    return _MAGIC + bytes([version, kind]) + store_id


def kind_of(data: bytes) -> int | None:
    """What the envelope that `data` starts with claims to be, before any check."""
    return _HEADER.unpack_from(data)[2] if len(data) >= _HEADER.size and data.startswith(_MAGIC) else None


def unwrap_first(kind: Kind, data: bytes) -> Envelope:
    """The envelope that `data` starts with."""
    if len(data) < ENVELOPE_BYTES or not data.startswith(_MAGIC):
        raise Corrupt(f"the bytes are not a bucketlog {kind.name.lower()}")
    _, version, found_kind, store_id, lineage, size = _HEADER.unpack_from(data)
    end = _HEADER.size + size
    if xxh3_128_digest(memoryview(data)[:end]) != data[end : end + _CHECKSUM_BYTES]:
        raise Corrupt(f"the {kind.name.lower()} fails its checksum")
    if version not in FORMATS:
        raise Error(f"this store uses format {version}, and this bucketlog reads {FORMAT_VERSION}. Upgrade bucketlog.")
    if found_kind != kind:
        raise Corrupt(f"the object is not a {kind.name.lower()}")
    return Envelope(store_id, lineage, data[_HEADER.size : end], version)


def intact_envelopes(kind: Kind, data: bytes) -> list[Envelope]:
    """Wherever they lie in a damaged file."""
    found, at = [], -1
    while 0 <= (at := data.find(_MAGIC, at + 1)) <= len(data) - ENVELOPE_BYTES:
        with suppress(Corrupt):
            found.append(unwrap_first(kind, data[at : at + ENVELOPE_BYTES + _HEADER.unpack_from(data, at)[-1]]))
    return found


def unwrap(kind: Kind, store_id: bytes, data: bytes) -> bytes:
    """The payload of an object that must be one envelope of this store."""
    payload = payload_of(kind, store_id, unwrap_first(kind, data))
    if len(data) != ENVELOPE_BYTES + len(payload):
        raise Corrupt(f"the {kind.name.lower()} has trailing bytes")
    return payload


def payload_of(kind: Kind, store_id: bytes, envelope: Envelope) -> bytes:
    if envelope.store_id != store_id:
        raise Corrupt(f"the {kind.name.lower()} belongs to another store")
    return envelope.payload


def encoding_with(encoder: msgspec.msgpack.Encoder | msgspec.json.Encoder) -> Callable[[object], bytes]:
    """The encoder's own `encode` crashes the process if it runs out of memory."""

    def encode(value: object) -> bytes:
        encoder.encode_into(value, buffer := bytearray())
        return bytes(buffer)

    return encode


pack = encoding_with(msgspec.msgpack.Encoder())


def unpack(data: bytes, type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=type)
    except (msgspec.MsgspecError, ValueError, RecursionError) as error:
        raise Corrupt(f"malformed {getattr(type, '__name__', 'value')}: {error}") from error


class _Picked(msgspec.Struct, array_like=True, gc=False):
    passed: msgspec.Raw
    item: bytes | int | None


def unpack_item(array: msgspec.Raw, count: int, index: int) -> bytes | int | None:
    """One item of an array of `count`, with no object made for the rest: those before it are nested and skipped."""
    items = memoryview(array)[_ARRAY_HEADER_BYTES.get(memoryview(array)[0], 1) :]
    return unpack(struct.pack(">BIBI", _ARRAY_32, 1 + count - index, _ARRAY_32, index) + items, _Picked).item


# A round seldom has two records of one kind, so it would spell these out each time. They are part of the format.
_ROUND_DICTIONARY: Final = (
    b'{"token":"","last_round":,"ttl_s":30.0,"holder":"","pid":,"granted_at":,"heartbeat_round":,"first_token":""}'
    b'{"name":"","submitted_at":,"args":,"state":"done","attempts":[{"runner":"","generation":,"started_at":'
    b',"ended_at":,"outcome":"done","exit_status":null,"output":"","error":"","is_output_shared":false'
    b',"queue":"default","priority":0}],"keep_until":,3,7.0,0,"default",0]'
    b"start job : done\xffjobs/wait/\xffjobs/idle/\xffjobs/run/\xffleases/job/\xffjobs/id/"
)
# Format 4's. References count back from the end, so rounds of earlier formats read the same with these in front.
_LATER_WORDS: Final = (
    b',"priority":0,"is_output_late":false}],"keep_until":,"submitted_by":",0,"default",0,false]: done\0job'
)
_MOST_DICTIONARY_BYTES: Final = 8 << 10  # a larger round repeats them itself


class _Contexts(threading.local):
    """zstd contexts are costly to make and cannot be shared between threads."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(level=3)
        dense = zstandard.ZstdCompressionParameters.from_level(7, source_size=128 << 10, min_match=6)
        self.dense_compressor = zstandard.ZstdCompressor(compression_params=dense)
        self.decompressor = zstandard.ZstdDecompressor()
        words = zstandard.ZstdCompressionDict(_LATER_WORDS + _ROUND_DICTIONARY, zstandard.DICT_TYPE_RAWCONTENT)
        self.dictionary_compressor = zstandard.ZstdCompressor(level=7, dict_data=words)
        self.round_decompressor = zstandard.ZstdDecompressor(words)


_contexts = _Contexts()


def compress(data: bytes) -> bytes:
    if len(data) > MAX_EXPANDED_BYTES:  # nobody could read past it
        raise InvalidInput(f"The changes come to over {MAX_EXPANDED_BYTES >> 20} MiB. Split them, or use `import`.")
    return _contexts.compressor.compress(data)


def compress_columns(*columns: bytes, has_system_records: bool = False) -> bytes:
    """Like `compress` of them all, a sixth smaller and three times slower. Each gets a block, with its own codes."""
    if (size := sum(map(len, columns))) <= _MOST_DICTIONARY_BYTES and has_system_records:
        return _contexts.dictionary_compressor.compress(b"".join(columns))
    if size not in _DENSE_BYTES:
        return compress(b"".join(columns))
    stream = _contexts.dense_compressor.compressobj(size)
    blocks = [stream.compress(column) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK) for column in columns]
    return b"".join(blocks) + stream.flush()


def expanded_size(data: bytes) -> int:
    try:
        size = zstandard.frame_content_size(data)
    except zstandard.ZstdError as error:
        raise Corrupt(f"damaged compressed data: {error}") from error
    if not 0 <= size <= MAX_EXPANDED_BYTES:
        raise Corrupt("compressed data claims an impossible size")
    return size


def expand(data: bytes, *, is_round: bool = False) -> bytes:
    expanded_size(data)
    try:
        return (_contexts.round_decompressor if is_round else _contexts.decompressor).decompress(data)
    except zstandard.ZstdError as error:
        raise Corrupt(f"damaged compressed data: {error}") from error
