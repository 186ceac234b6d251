"""Reads a store by docs/format.md alone. It imports nothing from bucketlog, so the page cannot fall behind the code."""

import struct
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from msgspec.msgpack import decode, encode
from xxhash import xxh3_64_digest, xxh3_64_intdigest, xxh3_128_digest, xxh3_128_intdigest
from zstandard import DICT_TYPE_RAWCONTENT, ZstdCompressionDict, ZstdDecompressor, decompress

FRONT, INDEX, SEGMENT, ATTACHMENT, MANIFEST, DIRECTORY = 1, 2, 3, 4, 5, 14

PAGE = Path(__file__).parents[2].joinpath("docs/format.md").read_text(encoding="utf-8")
WORDS = "".join(map(str.strip, PAGE.split("stands for the byte `FF`:\n\n")[1].split("\n\n")[0].splitlines())).replace(
    "␀", "\0"
)
expand = ZstdDecompressor(ZstdCompressionDict(WORDS.encode().replace(b"|", b"\xff"), DICT_TYPE_RAWCONTENT)).decompress


class Frame(NamedTuple):
    chain: bytes
    previous: bytes
    round: int
    commit: int
    verdicts: bytes
    body: list


def filled(fields, *defaults):
    """Supplies the fields that were left off the end."""
    return [*fields, *defaults[len(fields) :]][: len(defaults)]


def payload(kind, data):
    magic, version, found_kind, _, _, size = struct.unpack_from("<4sBB16s8sI", data)
    assert (magic, found_kind) == (b"BKLG", kind) and version in (1, 2, 3, 4)
    assert xxh3_128_digest(data[: 34 + size]) == data[34 + size : 50 + size]
    return data[34 : 34 + size]


def frames(data):
    while data:
        chain, size, previous, _, _, round, commit, _, _, changes, n, flags = struct.unpack_from(
            "<16sI16s8s16sQQQdIH2xB", data
        )
        assert sha256(data[16:size]).digest()[:16] == chain
        verdicts_at = 101 + (9 * n + 1 + 8 * data[101 + 9 * n] if flags & 32 else 16 * n)
        body = data[verdicts_at + n : size - (2 * changes if flags & 4 else 0)]
        yield Frame(chain, previous, round, commit, data[verdicts_at : verdicts_at + n], decode(expand(body)))
        data = data[size:]


def children(file, pointers):
    for offset, size, checksum in struct.iter_unpack("<QIQ", pointers):
        assert xxh3_64_intdigest(file[offset : offset + size]) == checksum
        yield file[offset : offset + size]


def manifest_tables(data):
    def follow(pointer):
        return decode(decompress(next(children(data, pointer))))

    body = payload(MANIFEST, data)
    manifest, pointers, _ = follow(body[-20:]) if body[0] == 0 else (decode(decompress(body)), None, None)
    _, parts, layers = filled(manifest, None, [], [])
    lists = [parts, *(layer[0] for layer in layers)]
    if pointers:
        lists = [follow(pointer) if pointer else tables for pointer, tables in zip(pointers, lists, strict=True)]
    return [ref for tables in lists for ref in tables]


def part_rows(get, ref, reset_commit):
    checksum, _, root, _, _, _, _, _, imported_at, key, *_ = ref
    file = get(key)
    assert file.startswith(b"BKLG table 1\n") and xxh3_128_digest(file) == checksum
    (top,) = children(file, root)
    for page in children(file, decode(top)[1]):
        for block in children(file, decode(page)[1]):
            for key, value, version in zip(*decode(decompress(block)), strict=True):
                yield key, value, version or imported_at or reset_commit


def frame_rows(get, frame):
    notes, changes, carried = frame.body
    yield from zip(*carried, strict=True)
    committed = [note for note, verdict in zip(notes, frame.verdicts, strict=True) if verdict == 0]
    for commit, note in enumerate(committed, frame.commit - len(committed) + 1):
        if attachment := filled(note, "", "", "")[2]:
            data = payload(ATTACHMENT, get(attachment))
            for page in [data] if data[0] == 0x28 else decode(data)[1]:
                yield from ((key, value, commit) for key, value in zip(*decode(decompress(page)), strict=True))
        yield from (row for row in zip(*changes, strict=True) if row[2] == commit)


def read_store(get):
    """The last commit, and every record as key: (value, version). `get` gives an object's bytes by its key."""
    head = get("head")
    front = payload(FRONT, head)
    (store_id, _, _, commit, last_chain, digest, log_bytes, _), *fields = decode(front)
    _, _, _, frames_bytes, (origin, _), _, _, sections_end = fields
    fields = fields if sections_end else fields[:-1]
    trailer = head[log_bytes - origin :]
    assert head[4] == 4 and decode(trailer[:-9]) == fields and trailer[-1] == len(trailer) - 9
    assert xxh3_64_digest(store_id + last_chain + trailer[:-9], seed=4) == trailer[-9:-1]
    inline = head[log_bytes - frames_bytes - origin : log_bytes - origin]
    _, snapshots, segments, *rest = decode(payload(INDEX, head[sections_end + 50 + len(front) :]))
    assert rest[11][0] == [], "it needs a feature that this reader lacks"
    manifest, (_, _, round, _, chain, *_), _, reset_commit = filled(snapshots[-1], "", None, 0, 0)

    tables = manifest_tables(get(manifest)) if manifest else []
    rows = [row for ref in tables for row in part_rows(get, ref, reset_commit)]
    sealed = [frame for key, _, last, *_ in segments if last > round for frame in frames(payload(SEGMENT, get(key)))]
    for frame in [*sealed, *frames(inline)]:
        if frame.round > round:
            assert frame.previous == chain
            round, chain = frame.round, frame.chain
            rows += frame_rows(get, frame)

    latest = {key: (value, version) for key, value, version in rows}
    records = {key: entry for key, entry in latest.items() if entry[0] is not None}
    total = sum(xxh3_128_intdigest(key + value, len(key)) * (2 * n + 1) for key, (value, n) in records.items())
    assert (chain, total % 2**128) == (last_chain, int.from_bytes(digest))
    return commit, records


def section_id(prefixes, slots, name):
    """Of the section that has the keys under that name."""
    listed = PAGE.split("outside `work`: ")[1].split(". Its id")[0].split("`")[1::2]
    work = [b"\xff" + prefix.encode() for prefix in listed]
    return xxh3_64_digest(encode([sorted(prefixes), slots, xxh3_64_intdigest(name) % slots, work]))


def section_bodies(head, id):
    """Each round that the section has, newest first, with its body."""
    [offset] = [row[1] for row in decode(payload(DIRECTORY, head[343:])) if row[0] == id]
    checksum, found_id, _, _, count, moved_to, _, _, size = struct.unpack_from("<8s8sQIIIIQH", head, offset)
    at = offset + 50 + size
    assert (found_id, moved_to, checksum) == (id, 0, xxh3_64_digest(head[offset + 8 : at], seed=4))
    assert head[at - size : at] == payload(FRONT, head) and head[offset - 96 : offset] == bytes(96)
    (_, _, last, _, mark, *_), *_, end = decode(payload(FRONT, head))
    assert xxh3_64_digest(head[: end - 8]) == head[end - 8 : end]
    for round in range(last, last - count, -1):
        size, start = head[at + 16], at + 17
        if size == 255:
            size, start = int.from_bytes(head[start : start + 4], "little"), start + 4
        assert xxh3_64_digest(id + mark[:8] + head[at + 8 : start + size]) == head[at : at + 8]
        body, mark, at = head[start : start + size], head[at + 8 : at + 16], start + size
        yield round, body and decode(decompress(body) if body[0] == 0x28 else body)
