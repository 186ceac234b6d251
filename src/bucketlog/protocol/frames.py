"""A frame is one round of the log: its decisions and its changes, checksummed and chained to the round before.

Ids and verdicts lie uncompressed ahead of the body, and in a small round a short hash of each key after it. So a
follower stores a frame, a writer finds its answer in one, and a reader passes over most, without decoding any record.
"""

import enum
import math
import struct
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from hashlib import sha256
from itertools import repeat
from operator import attrgetter
from typing import Final

from msgspec import Raw, Struct, field
from xxhash import xxh32_digest

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import (
    Kind,
    compress,
    compress_columns,
    expand,
    expanded_size,
    pack,
    unpack,
    unpack_item,
    unwrap,
    wrap,
)
from bucketlog.protocol.outlines import MOST_OUTLINED_KEYS, AttachmentOutline
from bucketlog.protocol.pages import Pages
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, Changes, Writes, prefix_end
from bucketlog.protocol.round_filter import UNIT_BYTES, filter_passes, round_filter

ID_BYTES: Final = 16
_CHAIN_BYTES: Final = 16
# chain, size, previous chain, lineage, digest, round, commit, log bytes, time, changes, decisions, doubt, filter, flags
_PREFIX: Final = struct.Struct("<16sI16s8s16sQQQdIHBBB")
_RESET: Final = 1
_HAS_ATTACHMENTS: Final = 2
_MARKED: Final = 4  # the body holds every change, and the frame ends with a `key_mark` for each
_NO_SYSTEM_KEYS: Final = 8
_CARRIES_ALL: Final = 16
_SPLIT_IDS: Final = 32  # ids' first halves, of which a round has few different ones, are given once
_LISTS_FILES: Final = 64  # format 3 set it where a store did not wait for spares, and set 128 in most other rounds
_END_WAS_FREE: Final = 128  # in a recovery's round: no later round of the old log had a spare
_HALF: Final = ID_BYTES // 2
_MARK_BYTES: Final = 2
_MOST_MARKS: Final = 128  # larger rounds come when links are full, so they have a filter, which is a fifth of the size
_TYPICAL_CHANGE_BYTES: Final = 64

NO_WRITES: Final = compress(pack(Writes()))  # a payload, for an attachment that a reader passes over
_FOLLOWS_LATE: Final = 128  # in a doubt: it holds for the round before too, which was stored later than it said
_DOUBTS_S: Final = [0.05 * 1.125**step for step in range(_FOLLOWS_LATE - 1)]  # up to 38 hours


class Verdict(enum.IntEnum):
    COMMITTED = 0
    EDITED = 1  # an edit of the index was accepted; it takes no commit number
    CONFLICT = 2
    LEASE_LOST = 3
    OLD_LINEAGE = 4
    NOT_A_NUMBER = 5
    CANCELLED = 6
    TOO_LATE = 7  # past its own last round
    COLLECTED = 8  # it refers to an object that collection may have deleted
    TOO_COSTLY = 9  # to judge beside others: its writer must judge it ahead or, if it has, make a round for it
    MALFORMED = 10
    ANNOUNCED = 11  # it only names an attachment or manifest that is about to be proposed
    UNLISTED = 12  # it came through an endpoint that the store does not list
    UNKNOWN_TERM = 13  # it is a later release's, and asks for something that this judge cannot check
    LACKS_FEATURE = 14  # its writer lacks one that the store lists
    UNMET = 15  # one of its conditions on that key's value
    NOT_A_LIST = 16
    FORBIDDEN = 17  # by a schema or a job's `writes`. In place of a key, its note has a `Breach`
    FROZEN = 18  # likewise
    RULES_CHANGED = 19  # since it was judged ahead


class Note(Struct, array_like=True, gc=False, omit_defaults=True):
    """What the log keeps about a decision, beside its verdict."""

    author: str = ""
    message: str = ""
    attachment: str = ""  # the object that holds a large commit's writes
    key: bytes | None = None  # the key that caused a refusal
    outline: AttachmentOutline | None = None  # release 0.1.0 leaves it out
    deleted: int = 0  # records that its attachment deleted for being under its prefixes
    rewritten: int = 0  # records under its prefixes that it also wrote or deleted by key
    files: tuple[str, ...] = ()  # the ids of those that it begins to name, or in a reset carries


class Decision(Struct, frozen=True):
    id: bytes
    verdict: Verdict
    commit: int  # its own number if committed, else that of the last commit before it
    lineage: bytes
    round: int
    key: bytes | None = None
    totals: dict[bytes, bytes] = {}  # what its adds came to, as JSON
    deleted: int = 0  # records under its prefixes. Its note counts those that its round does not show


class _Body(Struct, array_like=True):
    notes: Raw
    changes: Changes  # ordered by version
    carried: Changes  # in a reset: older changes that its snapshot lacks


class _Keyed(Struct, array_like=True, gc=False):
    """`Changes`, of which only the keys are decoded."""

    keys: list[bytes]
    values: Raw
    versions: Raw


class _KeyedBody(Struct, array_like=True, gc=False):
    notes: Raw
    changes: _Keyed


def key_mark(key: bytes) -> bytes:
    return xxh32_digest(key)[:_MARK_BYTES]


class Frame(Struct, frozen=True, gc=False):
    """One encoded round, whose body is decoded only when it is needed."""

    chain: bytes
    size: int
    previous: bytes
    lineage: bytes
    digest: bytes
    round: int
    commit: int
    log_bytes: int
    time: float
    change_count: int
    decision_count: int
    doubt: int  # how much later than `time` it may have been built, counting `_DOUBTS_S` from 1; 0 if unknown
    filter_units: int  # the size of the `round_filter` that it ends with, if any
    flags: int
    data: bytes

    @property
    def made_by(self) -> float:
        """It was built no later, unless its builder's clock and the bucket's were both behind."""
        return self.time + self._doubt_s

    @property
    def _doubt_s(self) -> float:
        return _DOUBTS_S[step - 1] if (step := self.doubt % _FOLLOWS_LATE) else math.inf

    @property
    def previous_delay_s(self) -> float:
        """No less than `Head.delay_s` was for the round before."""
        return self._doubt_s if self.doubt & _FOLLOWS_LATE else 0.0

    @property
    def is_reset(self) -> bool:
        """A reset applies not to the records before it, but to the snapshot that `head` lists for it."""
        return bool(self.flags & _RESET)

    @property
    def needs_snapshot(self) -> bool:
        """A reset that carries all that it changes can also be applied like any other round."""
        return self.flags & (_RESET | _CARRIES_ALL) == _RESET

    @property
    def has_attachments(self) -> bool:
        return bool(self.flags & _HAS_ATTACHMENTS)

    @property
    def found_end_free(self) -> bool:
        """Ask it only of a recovery's round."""
        return bool(self.flags & _END_WAS_FREE)

    @property
    def start(self) -> int:
        """Where it begins in the log's bytes."""
        return self.log_bytes - self.size

    def position(self, store_id: bytes) -> Position:
        return Position(
            store_id, self.lineage, self.round, self.commit, self.chain, self.digest, self.log_bytes, self.time
        )

    def follows(self, before: "Position | Frame") -> bool:
        return self.previous == before.chain and self.round == before.round + 1

    @property
    def _id_stride(self) -> int:
        return _HALF if self.flags & _SPLIT_IDS else ID_BYTES

    @property
    def _ids_end(self) -> int:
        return _PREFIX.size + self.decision_count * self._id_stride

    @property
    def _verdicts_at(self) -> int:
        if not self.flags & _SPLIT_IDS:
            return self._ids_end
        count_at = self._ids_end + self.decision_count
        return count_at + 1 + _HALF * int.from_bytes(self.data[count_at : count_at + 1])

    def _ids(self, numbers: Iterable[int]) -> list[bytes]:
        data, start, end = self.data, _PREFIX.size, self._ids_end
        if not self.flags & _SPLIT_IDS:
            return [data[start + n * ID_BYTES : start + (n + 1) * ID_BYTES] for n in numbers]
        firsts = [data[at : at + _HALF] for at in range(end + self.decision_count + 1, self._verdicts_at, _HALF)]
        try:
            return [firsts[data[end + n]] + data[start + n * _HALF : start + (n + 1) * _HALF] for n in numbers]
        except IndexError:
            raise Corrupt(f"round {self.round} has an id with no first half") from None

    def ids(self) -> list[bytes]:
        return self._ids(range(self.decision_count))

    def id_bytes(self) -> bytes:
        """They include the random half of each id."""
        return self.data[_PREFIX.size : self._ids_end]

    def verdicts(self) -> bytes:
        return self.data[self._verdicts_at : self._verdicts_at + self.decision_count]

    def decisions_on(self, ids: set[bytes]) -> list[Decision]:
        return list(filter(None, map(self.decision_on, ids.intersection(self.ids()))))

    def decision_on(self, id: bytes, counts_deleted: bool = True) -> Decision | None:
        """To count, it must decode all of the round's notes."""
        at, stride = _PREFIX.size - 1, self._id_stride
        while (at := self.data.find(id[-stride:], at + 1, self._ids_end)) >= 0:
            if self._ids([number := (at - _PREFIX.size) // stride]) == [id]:
                verdicts = self.verdicts()
                if verdicts[number] >= len(Verdict):
                    raise Corrupt(f"round {self.round} has a verdict of no known kind")
                verdict = Verdict(verdicts[number])
                commit = self.commit - verdicts.count(Verdict.COMMITTED, number + 1)
                if verdict <= Verdict.EDITED and not counts_deleted:
                    return Decision(id, verdict, commit, self.lineage, self.round)
                note = _notes(self)[number]
                return Decision(
                    id, verdict, commit, self.lineage, self.round, note.key, deleted=note.deleted + note.rewritten
                )
        return None

    @property
    def _marks_at(self) -> int:
        """The offset of its keys' marks, or of its filter."""
        return self.size - (self.change_count * _MARK_BYTES if self.flags & _MARKED else self.filter_units * UNIT_BYTES)

    def _compressed_body(self) -> bytes:
        return self.data[self._verdicts_at + self.decision_count : self._marks_at]

    def _body(self) -> _Body:
        return unpack(_expanded_body(self), _Body)

    @property
    def expanded_bytes(self) -> int:
        return expanded_size(self._compressed_body())

    def may_change(self, mark: bytes) -> bool:
        """False if it certainly leaves alone the key with this `key_mark`. It expands nothing."""
        if self.filter_units:
            return filter_passes(self.data, self.filter_units, mark)
        return not self.flags & _MARKED or self.data.find(mark, self._marks_at) >= 0

    @property
    def may_change_system(self) -> bool:
        return not self.flags & _NO_SYSTEM_KEYS

    def may_change_under(self, prefix: bytes) -> bool:
        """False if it certainly leaves alone the keys with this prefix. It opens no attachment."""
        return prefix in _expanded_body(self) or (self.has_attachments and self.may_attach_under(prefix))

    def may_attach_under(self, prefix: bytes) -> bool:
        outlines = [note.outline for _, note in self.commit_notes() if note.attachment]
        known = [outline for outline in outlines if outline]
        if len(known) < len(outlines):
            return True
        if prefix >= SYSTEM:  # outlines count only users' keys
            return self.change_count > len(self._body().changes.keys) + sum(outline.count for outline in known)
        return any(outline.keys.may_reach(prefix, prefix_end(prefix)) for outline in known)

    @property
    def inline_weight(self) -> int:
        """About how many changes it holds, apart from its attachments'."""
        return (
            min(self.change_count, self.expanded_bytes // _TYPICAL_CHANGE_BYTES)
            if self.has_attachments
            else self.change_count
        )

    def notes(self) -> list[Note]:
        notes = unpack(bytes(self._body().notes), list[Note])
        if len(notes) != self.decision_count:
            raise Corrupt(f"round {self.round} has {len(notes)} notes for {self.decision_count} decisions")
        return notes

    def commit_notes(self) -> list[tuple[int, Note]]:
        """Each commit's number and note."""
        notes = [note for note, verdict in zip(self.notes(), self.verdicts(), strict=True) if not verdict]
        return list(enumerate(notes, self.commit - len(notes) + 1))

    def announced(self) -> list[str]:
        """The attachments that it says are coming."""
        decided = zip(self.notes(), self.verdicts(), strict=True) if Verdict.ANNOUNCED in self.verdicts() else ()
        return [
            note.key.decode(errors="replace") for note, verdict in decided if verdict == Verdict.ANNOUNCED and note.key
        ]

    def inline_changes(self) -> Changes:
        return self._body().changes

    def last_inline_change(self, key: bytes) -> tuple[bytes | None, int] | None:
        """As `inline_changes().last_of(key)`, but it decodes no other value."""
        changes = unpack(_expanded_body(self), _KeyedBody).changes
        changes.keys.reverse()
        if key not in changes.keys:
            return None
        at = (count := len(changes.keys)) - 1 - changes.keys.index(key)
        value, version = unpack_item(changes.values, count, at), unpack_item(changes.versions, count, at)
        if isinstance(value, int) or not isinstance(version, int):
            raise Corrupt(f"round {self.round} has a malformed change")
        return value, version

    def attachment_keys(self) -> list[str]:
        if not self.has_attachments:
            return []
        return [note.attachment for _, note in self.commit_notes() if note.attachment]

    def file_ids(self) -> list[str]:
        return [id for note in self.notes() for id in note.files] if self.flags & _LISTS_FILES else []

    def changes(self, attachments: Mapping[str, bytes]) -> Changes:
        """Everything to apply, in order. `attachments` has the payload for each of `attachment_keys()`."""
        body = self._body()
        if not self.flags & (_RESET | _HAS_ATTACHMENTS):
            return body.changes
        merged, inline, done = body.carried, body.changes, 0
        for commit, note in self.commit_notes():
            if note.attachment:
                upto = bisect_left(inline.versions, commit)
                merged.extend(inline.keys[done:upto], inline.values[done:upto], inline.versions[done:upto])
                done = upto
                writes = attachment_writes(attachments[note.attachment])
                merged.extend(writes.keys, writes.values, repeat(commit, len(writes.keys)))
        merged.extend(inline.keys[done:], inline.values[done:], inline.versions[done:])
        return merged


@lru_cache(maxsize=1)  # a reader first asks whether it is worth decoding
def _expanded_body(frame: Frame) -> bytes:
    return expand(frame._compressed_body(), is_round=True)


@lru_cache(maxsize=1)  # one process may have a thousand refusals in the round
def _notes(frame: Frame) -> list[Note]:
    return frame.notes()


@lru_cache(maxsize=1)  # one process may have a thousand commits in the round
def _inline_changes(frame: Frame) -> Changes:
    return frame._body().changes


def inline_writes(frame: Frame, commit: int) -> dict[bytes, bytes | None]:
    """What that commit wrote, apart from its attachment."""
    changes = _inline_changes(frame)
    span = slice(bisect_left(changes.versions, commit), bisect_left(changes.versions, commit + 1))
    return dict(zip(changes.keys[span], changes.values[span], strict=True))


class Draft(Struct):
    """The contents of a round that is being built."""

    lineage: bytes
    commit: int
    digest: bytes = b""
    ids: list[bytes] = []
    verdicts: list[Verdict] = []
    notes: list[Note] = []
    changes: Changes = field(default_factory=Changes)
    attached_changes: int = 0
    carried: Changes | None = None  # not None in a reset
    carries_all: bool = False
    found_end_free: bool = False  # only in a recovery's

    def decide(self, id: bytes, verdict: Verdict, note: Note) -> None:
        self.ids.append(id)
        self.verdicts.append(verdict)
        self.notes.append(note)
        self.commit += verdict is Verdict.COMMITTED

    def frame(self, after: Position, time: float, made_by: float = math.inf, previous_delay_s: float = 0.0) -> Frame:
        carried = self.carried or Changes()
        has_system = max(self.changes.keys, default=b"") >= SYSTEM
        columns = b"\x93" + pack(self.notes), *_columns(self.changes), pack(carried)
        body = compress_columns(*columns, has_system_records=has_system)
        flags = _RESET * (self.carried is not None) | _HAS_ATTACHMENTS * any(note.attachment for note in self.notes)
        flags |= _CARRIES_ALL * self.carries_all | _END_WAS_FREE * self.found_end_free
        filter = b""
        if not flags:
            flags = _NO_SYSTEM_KEYS * (not has_system)
            if len(self.changes.keys) <= _MOST_MARKS:
                flags, body = flags | _MARKED, body + b"".join(map(key_mark, self.changes.keys))
            else:
                body += (filter := round_filter(set(map(key_mark, self.changes.keys))))
        flags |= _LISTS_FILES * any(map(attrgetter("files"), self.notes))
        split = _split(self.ids)
        flags, rest = flags | _SPLIT_IDS * bool(split), (split or b"".join(self.ids)) + bytes(self.verdicts) + body
        size = _PREFIX.size + len(rest)
        count = len(self.changes.keys) + len(carried.keys) + self.attached_changes
        place = (after.round + 1, self.commit, after.log_bytes + size, time := max(time, after.time))
        doubt = (bisect_left(_DOUBTS_S, max(made_by - time, previous_delay_s)) + 1) % _FOLLOWS_LATE
        counts = count, len(self.ids), doubt | _FOLLOWS_LATE * bool(previous_delay_s), len(filter) // UNIT_BYTES
        prefix = _PREFIX.pack(b"", size, after.chain, self.lineage, self.digest, *place, *counts, flags)
        covered = prefix[_CHAIN_BYTES:] + rest
        return decode_frame(sha256(covered).digest()[:_CHAIN_BYTES] + covered)


def _columns(changes: Changes) -> list[bytes]:
    """Together they are `pack(changes)`: 0x93 begins an array of three."""
    return [b"\x93" + pack(changes.keys), pack(changes.values), pack(changes.versions)]


def _split(ids: Sequence[bytes]) -> bytes | None:
    """None if that would save nothing."""
    places: dict[bytes, int] = {}
    picks = [places.setdefault(id[:_HALF], len(places)) for id in ids]
    if len(places) > 255 or 1 + len(ids) >= _HALF * (len(ids) - len(places)):
        return None
    return b"".join([*(id[_HALF:] for id in ids), bytes([*picks, len(places)]), *places])


def whole_frames(data: bytes, start: int, end: int) -> Iterator[Frame]:
    """The frames in `data[start:end]`, stopping before one that is cut short."""
    while start + _PREFIX.size <= end:
        fields = _PREFIX.unpack_from(data, start)
        size = fields[1]
        if start + size > end:
            return
        frame = Frame(*fields, data[start : start + size])  # type: ignore[call-arg]
        if frame._marks_at < frame._verdicts_at + frame.decision_count:
            raise Corrupt("a round of the log has an impossible size")
        if not sha256(memoryview(frame.data)[_CHAIN_BYTES:]).digest().startswith(frame.chain):
            raise Corrupt("a round of the log fails its checksum")
        yield frame
        start += size


def decode_frames(data: bytes) -> list[Frame]:
    """Consecutive frames, oldest first."""
    frames = list(whole_frames(data, 0, len(data)))
    if not frames or sum(frame.size for frame in frames) != len(data):
        raise Corrupt("a run of rounds is cut short")
    require_chained(frames)
    return frames


def decode_frame(data: bytes) -> Frame:
    first, *others = decode_frames(data)
    if others:
        raise Corrupt("a round of the log has trailing bytes")
    return first


def require_chained(frames: Sequence[Frame]) -> None:
    if not all(map(Frame.follows, frames[1:], frames)):
        raise Corrupt("rounds of the log do not follow one another")


def encode_attachment(writes: Writes, at: Position, *, paged: bool = False) -> bytes:
    """One with too many keys for its outline's filter has pages too, but copies read it by them only if `paged`."""
    has_pages = paged or len(writes.keys) > MOST_OUTLINED_KEYS
    payload = pack(Pages.of(writes, paged)) if has_pages else compress(pack(writes))
    return wrap(Kind.ATTACHMENT, at.store_id, at.lineage, payload)


def attachment_payload(store_id: bytes, data: bytes) -> bytes:
    return unwrap(Kind.ATTACHMENT, store_id, data)


def attachment_writes(payload: bytes) -> Writes:
    return pages.whole() if (pages := Pages.decode(payload)) else unpack(expand(payload), Writes)


def attachment_expanded_bytes(payload: bytes) -> int:
    return pages.expanded_bytes if (pages := Pages.decode(payload)) else expanded_size(payload)
