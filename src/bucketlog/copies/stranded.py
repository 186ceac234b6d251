"""The commits that a former home holds and the store lacks: counts them, and writes them out as JSON Lines."""

from collections.abc import AsyncGenerator, Iterator
from contextlib import aclosing, suppress
from functools import partial
from itertools import groupby, islice
from typing import IO, Final

from msgspec import DecodeError, Raw, json

from bucketlog.checkout import Checkout
from bucketlog.errors import Diverged
from bucketlog.history import reading
from bucketlog.history.archive import Archive
from bucketlog.history.messages import message_and_job
from bucketlog.history.reading import DroppedHistory
from bucketlog.local.merge import select
from bucketlog.local.view import LocalView
from bucketlog.protocol.files import File, file_in
from bucketlog.protocol.frames import Frame, Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Lineage
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import END, SYSTEM, Changes, show_key
from bucketlog.recovery.scratch_checkout import Records
from bucketlog.stored_log.rounds import read_attachments, read_rounds
from bucketlog.stored_log.trail import read_proven_rounds

_RECORDS_AT_ONCE: Final = 10_000


class Stranded:
    """Call `find` first. What cannot be proven to be in the store counts as stranded."""

    def __init__(self, checkout: Checkout, old: Records, last: Head, later: list[Frame]) -> None:
        """`later` are rounds that follow the old place's `last` head, and that only their spares hold."""
        self._checkout, self._old, self._last, self._later = checkout, old, last, later
        self._client = old.checkout.client
        self._after_round = self._after_commit = 0  # the store has all up to these
        self.commits = 0
        self.newest_at: float | None = None
        self.files: dict[File, str] = {}  # that the export names, each with a key

    async def find(self, held: Position) -> None:
        """`held` is where the failover went on from."""
        if await self._passes_through(held):
            self._after_round, self._after_commit = held.round, held.commit
        else:  # the old place is behind, or was rolled back and has gone another way
            has_round = await read_proven_rounds(self._checkout.client, await self._checkout.head())
            if has_round((base := self._last.index.snapshots[0].position).round, base.chain):
                self._after_round, self._after_commit = base.round, base.commit
            async with aclosing(self._frames()) as frames:
                async for frame in frames:
                    if has_round(frame.round, frame.chain):
                        self._after_round, self._after_commit = frame.round, frame.commit
        if dropped := self._dropped:
            recoveries = (each for each in self._resets_through(dropped.commit) if each.cause == "recover")
            skipped = sum(each.commit - 1 - max(each.went_back_to, self._after_commit) for each in recoveries)
            self.commits, self.newest_at = dropped.commit - self._after_commit - skipped, dropped.time
        async with aclosing(self._frames()) as frames:
            async for frame in frames:
                if count := frame.verdicts().count(Verdict.COMMITTED):
                    self.commits, self.newest_at = self.commits + count, frame.time

    async def _passes_through(self, held: Position) -> bool:
        if held.round >= (end := self._last.position).round:
            return held.chain == end.chain
        with suppress(Diverged):
            return await self._checkout.is_proven_prefix(held, self._last, self._client)
        return False

    @property
    def _dropped(self) -> DroppedHistory | None:
        """Set if the old place no longer keeps the first of them."""
        dropped = DroppedHistory.of(self._last)
        return dropped if dropped and dropped.commit > self._after_commit else None

    def _resets_through(self, commit: int) -> list[Lineage]:
        """The old place's own rewinds and recoveries, which its index lists after their history is gone."""
        return [each for each in self._last.index.lineages if self._after_commit < each.commit <= commit]

    async def _frames(self) -> AsyncGenerator[Frame, None]:
        after = max(self._after_round, self._last.index.history_round)
        async with aclosing(read_rounds(self._client, self._last, after)) as batches:
            async for frames in batches:
                for frame in frames:
                    yield frame
        for frame in self._later:
            if frame.round > after:
                yield frame

    async def export(self, stream: IO[bytes]) -> None:
        """Oldest first."""
        async with aclosing(self._lines()) as batches:
            async for lines in batches:
                await self._checkout.env.offload(partial(stream.writelines, lines))

    async def _lines(self) -> AsyncGenerator[Iterator[bytes], None]:
        if dropped := self._dropped:
            yield (_reset_line(each, {"time": dropped.time}) for each in self._resets_through(dropped.commit))
            async for changes in self._net_changes(dropped.commit):
                yield _lines_of(self._noted(changes), {"time": dropped.time, "kind": "dropped"})
        async with aclosing(self._frames()) as frames:
            async for frame in frames:
                about = {
                    number: {"time": frame.time, "author": note.author, "message": message, "kind": "commit"}
                    for number, note in frame.commit_notes()
                    for message, _ in [message_and_job(note.message)]
                }
                if not frame.is_reset:
                    payloads = await read_attachments(self._client, self._checkout.store_id, [frame])
                    yield _round_lines(self._noted(frame.changes(payloads)), about)
                elif started := reading.lineage_started_by(self._last, frame.commit):
                    yield iter([_reset_line(started, about[frame.commit])])
                else:
                    archive = Archive(self._old.checkout, self._last, keeps=False)
                    async for changes in archive.imported_by(frame.commit, b"", SYSTEM):
                        yield _lines_of(changes, about[frame.commit] | {"kind": "import"})

    def _noted(self, changes: Changes) -> Changes:
        named = zip(map(file_in, changes.values), changes.keys, strict=True)
        self.files |= {file: show_key(key) for file, key in named if file}
        return changes

    async def _net_changes(self, through: int) -> AsyncGenerator[Changes, None]:
        """What is left of the commits whose history is gone: the records that they wrote, and those that they took."""
        ours = Records(self._checkout, self._checkout.local.view())
        async for page in _pages(self._old):
            yield select(page, [self._after_commit < version <= through for version in page.versions])
        async for page in _pages(ours, SYSTEM):
            shared = select(page, [version <= self._after_commit for version in page.versions]).keys
            gone = await self._old.read(partial(_absent, shared))
            yield Changes(gone, [None] * len(gone), [through] * len(gone))


def _absent(keys: list[bytes], view: LocalView) -> list[bytes]:
    held = {key for key, _, _ in view.scan(keys[0], keys[-1] + b"\0")} if keys else set()
    return [key for key in keys if key not in held]


async def _pages(records: Records, end: bytes = END) -> AsyncGenerator[Changes, None]:
    def page_from(start: bytes, view: LocalView) -> Changes:
        rows = list(islice(view.scan(start, end), _RECORDS_AT_ONCE))
        return Changes(*map(list, zip(*rows, strict=True)))

    start = b""
    while (page := await records.read(partial(page_from, start))).keys:
        yield page
        start = page.keys[-1] + b"\0"


def _round_lines(changes: Changes, about: dict[int, dict[str, object]]) -> Iterator[bytes]:
    """A commit that changed nothing has a line too."""
    rows = zip(changes.keys, changes.values, changes.versions, strict=True)
    by_commit = {number: list(own) for number, own in groupby(rows, key=lambda row: row[2])}
    for number, fields in about.items():
        lines = [_line(*row, fields) for row in by_commit.get(number, ())]
        yield from lines or [json.encode({"commit": number} | fields) + b"\n"]


def _reset_line(started: Lineage, fields: dict[str, object]) -> bytes:
    reset = {"kind": started.cause, "went_back_to": started.went_back_to}
    return json.encode({"commit": started.commit} | fields | reset) + b"\n"


def _lines_of(changes: Changes, fields: dict[str, object]) -> Iterator[bytes]:
    return (_line(*row, fields) for row in zip(changes.keys, changes.values, changes.versions, strict=True))


def _line(key: bytes, value: bytes | None, commit: int, fields: dict[str, object]) -> bytes:
    shown: object = value and Raw(value)
    if is_system := key >= SYSTEM:
        try:
            shown = value and json.decode(value)
        except (DecodeError, UnicodeDecodeError):
            shown = value  # in Base64
    change = {"system_key" if is_system else "key": show_key(key), "value": shown, "deleted": value is None}
    return json.encode({"commit": commit} | fields | change) + b"\n"
