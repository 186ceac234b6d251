"""Undoes a set of commits at once: an author's, or one commit's field by field.

It fixes the set first. Then it follows their keys through the commits that no rewind has undone, and writes each only
on the version that it read.
Its own commits read like anyone's who mended a record by hand, so running it again writes only what is left.
"""

from collections import Counter
from collections.abc import Sequence
from contextlib import aclosing
from itertools import islice
from typing import Final

from bucketlog.checkout import Checkout, Fence, Untouched, lineage_ended, note_whether_in_steps
from bucketlog.errors import Conflict, Error, HistoryGone, InvalidInput, OutcomeUnknown, Unfinished
from bucketlog.history import reading
from bucketlog.history.archive import Archive, Wanted
from bucketlog.history.commits import CommitLog, Query
from bucketlog.history.differences import differences
from bucketlog.history.erasures import require_unerased
from bucketlog.history.events import Commit, Reverted
from bucketlog.history.past import Past, TooLarge
from bucketlog.history.undone_values import UndoneValue
from bucketlog.protocol.documents import MAX_COMMIT_BYTES, MAX_COMMIT_RECORDS, MAX_VALUE_BYTES
from bucketlog.protocol.expiry import EXPIRING
from bucketlog.protocol.files import files_in
from bucketlog.protocol.frames import Decision, Frame, Note
from bucketlog.protocol.head import Head
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import Changes, Entry, Writes

_MOST_KEYS_AT_ONCE: Final = 20_000
_MOST_BYTES_AT_ONCE: Final = 8 << 20
_MOST_CONFLICTS: Final = 5  # on one key, which is then skipped
_NAMED_AUTHORS: Final = 5


class RevertMany:
    """Call `choose_commit` or `choose_by_author`, and then `run`."""

    def __init__(
        self,
        checkout: Checkout,
        keys: tuple[bytes, bytes],
        by_field: bool,
        message: str,
        fences: Sequence[Fence],
        force: bool = False,
    ) -> None:
        self._checkout, self._archive = checkout, Archive(checkout)
        self._range, self._by_field, self._message, self._fences = keys, by_field, message, fences
        self._force = force
        self._commits: set[int] = set()
        self._authors: set[str] = set()
        self._keys: set[bytes] = set()
        self._rewound: list[range] = []  # the commits that rewinds have undone
        self._values: dict[bytes, UndoneValue] = {}
        self._round = self._base = 0  # the last round that they have taken in, and the commit before the set
        self._saved: list[Decision] = []
        self._restored = self._deleted = 0
        self._given_up: set[bytes] = set()

    async def choose_commit(self, commit: int) -> None:
        await self._archive.refresh()
        self._commits.add(commit)
        async with aclosing(differences(self._archive, commit, Wanted(self._range))) as batches:
            async for batch in batches:
                self._add_keys(batch.keys)

    async def choose_by_author(self, author: str, since: float, until: float) -> None:
        """By a whole name, user or host: `runner-7` must not take in `runner-70`."""
        query = Query(keys=self._range, author=author, since=since, until=until, is_forwards=True)
        log, others = CommitLog(self._checkout, query), set[str]()
        try:
            while batch := await log.next_batch():
                for commit in batch:
                    if author not in (commit.author, *commit.author.split("@")):
                        others.add(commit.author)
                    elif commit.went_back_to is None and not commit.message.startswith(EXPIRING):
                        await self._add(commit)
        except HistoryGone as error:
            raise HistoryGone(error.problem, advice="Nothing was reverted. Give a later --since.") from error
        finally:
            await log.close()
        if others and not self._commits:
            names = ", ".join(map(repr, sorted(others)[:_NAMED_AUTHORS]))
            raise InvalidInput(f"No such commit is by {author!r}. Give a whole name, user or host, such as {names}.")

    async def _add(self, commit: Commit) -> None:
        if commit.is_partial:
            await self.choose_commit(commit.commit)
        elif commit.changes:
            self._commits.add(commit.commit)
            self._add_keys([change.key.encode() for change in commit.changes])
        else:
            return
        self._authors.add(commit.author)

    def _add_keys(self, keys: list[bytes]) -> None:
        self._keys.update(keys)
        if len(self._keys) > MAX_COMMIT_RECORDS:
            raise _too_much()

    async def run(self, dry_run: bool) -> Reverted:
        try:
            if self._keys:
                await self._undo(dry_run)
        except Error as error:
            if not (self._saved or isinstance(error, OutcomeUnknown)):
                raise
            raise Unfinished(
                f"The revert put back at least {self._restored + self._deleted:,} records, and then stopped "
                f"({type(error).__name__})",
                advice="Run it again, for the same commits.",
            ) from error
        finally:
            self._archive.forget()
        skipped = sorted(self._given_up.union(key for key, it in self._values.items() if it.is_built_on))
        last = self._saved[-1] if self._saved else None
        return Reverted(
            last.commit if last else None,
            (last or self._checkout.position).lineage.hex(),
            self._restored,
            self._deleted,
            [key.decode() for key in skipped],
            len(self._saved),
            dry_run,
            undone_commits=len(self._commits),
            authors=sorted(self._authors),
        )

    async def _undo(self, dry_run: bool) -> None:
        head, keys = await self._archive.refresh(), sorted(self._keys)
        self._rewound = _rewound(head)
        self._commits = set(filter(self._is_in_effect, self._commits))
        if not self._commits:
            return
        self._base = min(self._commits) - 1
        for key, entry in zip(keys, await self._entries_at(self._base, keys), strict=True):
            value, version = entry or (None, 0)
            self._values[key] = UndoneValue(value, value, version)
        self._round = reading.round_before(head, self._base + 1)
        _, no_erasure = await self._catch_up()
        due = {key: it for key, it in self._values.items() if it.differs}
        most, conflicts = _MOST_KEYS_AT_ONCE, Counter[bytes]()
        note_whether_in_steps(True)
        while due:
            if not (piece := self._next_piece(due, most)):
                continue
            try:
                if not dry_run:
                    self._saved.append(await self._write(piece, no_erasure))
            except Conflict as conflict:
                changed, no_erasure = await self._catch_up()
                if conflict.ends_call:
                    raise
                conflicts.update(changed.intersection(piece) or piece)
                self._given_up.update(key for key in piece if conflicts[key] >= _MOST_CONFLICTS)
                most = max(1, len(piece) // 4)
            else:
                self._deleted += (deleted := sum(due.pop(key).wanted is None for key in piece))
                self._restored, most = self._restored + len(piece) - deleted, min(2 * most, _MOST_KEYS_AT_ONCE)

    def _is_in_effect(self, commit: int) -> bool:
        return not any(commit in span for span in self._rewound)

    def _next_piece(self, due: dict[bytes, UndoneValue], most: int) -> list[bytes]:
        """It drops from `due` those that it finds need no write, or can have none."""
        piece, size = [], 0
        for key, it in list(islice(due.items(), most)):
            if len(it.wanted or b"") > MAX_VALUE_BYTES:  # as old fields beside new ones may be
                self._given_up.add(key)
            if key in self._given_up or not it.differs:
                del due[key]
                continue
            piece.append(key)
            if (size := size + len(key) + len(it.wanted or b"")) > _MOST_BYTES_AT_ONCE:
                break
        return piece

    async def _write(self, keys: list[bytes], no_erasure: Expectation) -> Decision:
        at, values = self._archive.head.position, [self._values[key] for key in keys]
        versions = [(key, it.version) for key, it in zip(keys, values, strict=True)]
        writes = Writes(keys, [it.wanted for it in values])
        request = Request(
            writes, [*versions, no_erasure], message=self._message, lineage=at.lineage, is_forced=self._force
        )
        request.files, request.files_held_at = files_in(writes.values), self._base
        absent = frozenset(key for key, version in versions if not version)
        return await self._checkout.commit(request, self._fences, large=Untouched(absent, at) if absent else None)

    async def _catch_up(self) -> tuple[set[bytes], Expectation]:
        """Gives the keys that have been written, and the precondition that their history is not erased."""
        archive, changed = self._archive, set[bytes]()
        view, wanted = await self._checkout.read(lambda view: view, 0), Wanted.of(list(self._values))
        through = (await archive.refresh()).position.round
        no_erasure = require_unerased(view, archive.head, self._base)
        while self._round < through:  # reading may itself meet a newer `head`
            async with aclosing(archive.rounds(self._round, through, wanted)) as frames:
                async for frame in frames:
                    if frame.commit > self._base:
                        changed |= await self._take_in(frame, wanted)
            self._round, through = through, archive.head.position.round
        if _rewound(archive.head) != self._rewound:
            raise lineage_ended()
        return changed, no_erasure

    async def _take_in(self, frame: Frame, wanted: Wanted) -> set[bytes]:
        def is_read(commit: int, note: Note) -> bool:
            return commit > self._base and wanted.may_be_attached(note)

        if not frame.is_reset:
            return self._note(await reading.changes_in(self._checkout, frame, is_read))
        changed = set[bytes]()
        if reading.lineage_started_by(self._archive.head, frame.commit):
            return changed
        async with aclosing(self._archive.imported_by(frame.commit, wanted.start, wanted.end)) as imported:
            async for changes in imported:
                changed |= self._note(changes)
        return changed

    def _note(self, changes: Changes) -> set[bytes]:
        changed = set()
        for key, value, commit in zip(changes.keys, changes.values, changes.versions, strict=True):
            if commit > self._base and (it := self._values.get(key)) and self._is_in_effect(commit):
                it.note(value, commit, commit in self._commits, self._by_field)
                changed.add(key)
        return changed

    async def _entries_at(self, commit: int, keys: list[bytes]) -> list[Entry | None]:
        try:
            return await Past(self._archive, commit).entries(keys)
        except TooLarge:
            raise _too_much() from None


def _rewound(head: Head) -> list[range]:
    """A rewind that has itself been undone undoes nothing."""
    spans: list[range] = []
    for each in reversed(head.index.lineages):
        if each.cause == "rewind" and not (spans and each.commit >= spans[-1].start):
            spans.append(range(each.went_back_to + 1, each.commit + 1))
    return spans


def _too_much() -> InvalidInput:
    return InvalidInput(
        f"Those commits wrote over {MAX_COMMIT_RECORDS:,} records or {MAX_COMMIT_BYTES >> 20} MiB, so nothing was "
        "reverted. Take one prefix at a time."
    )
