"""What one commit did: each user's key that it wrote, with the record before it."""

from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import Final, NamedTuple

from bucketlog.errors import InvalidInput
from bucketlog.history import reading
from bucketlog.history.archive import Archive, Wanted
from bucketlog.history.events import Difference
from bucketlog.history.past import Past, TooLarge
from bucketlog.local.merge import cut, newest_by_key, select
from bucketlog.protocol.documents import MAX_COMMIT_BYTES, MAX_COMMIT_RECORDS, decode_value
from bucketlog.protocol.records import Changes, Entry, Writes

_GROWTH: Final = 32  # each batch searches the log again, so there are few
_SHOWN_AT_ONCE: Final = 1000


class Differences(NamedTuple):
    """Columns, in key order."""

    keys: list[bytes]
    values: list[bytes | None]
    old: list[Entry | None]


async def differences(
    archive: Archive, commit: int, wanted: Wanted, first_count: int | None = None
) -> AsyncGenerator[Differences, None]:
    """A commit's differences, in batches whose old records fit in a commit. The first has at most `first_count`."""
    head = archive.head
    count = first_count = min(first_count or MAX_COMMIT_RECORDS, MAX_COMMIT_RECORDS)
    reading.require_made(head, commit)
    if commit == 0:
        raise InvalidInput("Commit 0 is the empty store, before any change. See `bucketlog log`.")
    if started := reading.lineage_started_by(head, commit):
        advice = f" To undo it, use `bucketlog rewind --to {commit - 1}`." if started.cause == "rewind" else ""
        raise InvalidInput(f"Commit {commit} is a {started.cause}, which has no list of changes.{advice}")
    before = Past(archive, commit - 1)
    held, size = Changes(), 0
    async with aclosing(_written_by(archive, commit, wanted)) as written:
        while True:
            while len(held.keys) < count and size < MAX_COMMIT_BYTES and (more := await anext(written, None)):
                held.extend(more.keys, more.values, more.versions)
                size += Writes(more.keys, more.values).size()
            if not (keys := held.keys[:count]):
                return
            try:
                batch = Differences(keys, held.values[:count], await before.entries(keys))
            except TooLarge:
                count = len(keys) // 2
                continue
            held, size = cut(held, count, None), size - Writes(keys, batch.values).size()
            if count == first_count:
                count = first_count = min(count * _GROWTH, MAX_COMMIT_RECORDS)
            yield batch


async def _written_by(archive: Archive, commit: int, wanted: Wanted) -> AsyncGenerator[Changes, None]:
    if any(snapshot.reset_commit == commit for snapshot in archive.head.index.snapshots):
        async with aclosing(archive.imported_by(commit, wanted.start, wanted.end)) as imported:
            async for changes in imported:
                yield changes
    else:
        frame = await archive.round_of(commit)
        changes = await reading.changes_in(archive.checkout, frame, lambda at, _: at == commit)
        rows = zip(changes.keys, changes.versions, strict=True)
        yield newest_by_key(select(changes, [at == commit and wanted.start <= key < wanted.end for key, at in rows]))


class Shown(reading.Resumable[list[Difference]]):
    """A commit's differences, as users see them."""

    def __init__(self, archive: Archive, commit: int, keys: tuple[bytes, bytes], limit: int | None) -> None:
        self._archive = archive
        self._commit = commit
        self._start, self._end = keys
        self._first_count = limit or _SHOWN_AT_ONCE
        super().__init__(self._read)

    async def _read(self) -> AsyncGenerator[list[Difference], None]:
        await self._archive.refresh()
        wanted = Wanted((self._start, self._end))
        async with aclosing(differences(self._archive, self._commit, wanted, self._first_count)) as batches:
            async for batch in batches:
                for at in range(0, len(batch.keys), _SHOWN_AT_ONCE):
                    keys, values, old = (column[at : at + _SHOWN_AT_ONCE] for column in batch)
                    shown = list(map(self._decoded, keys, values, old))  # type: ignore[arg-type]
                    self._start = shown[-1].key.encode() + b"\0"
                    yield shown

    def _decoded(self, key: bytes, value: bytes | None, old: Entry | None) -> Difference:
        old_value, old_version = old or (b"null", 0)
        new = decode_value(value or b"null")
        return Difference(key.decode(), new, value is None, decode_value(old_value), old_version, self._commit)
