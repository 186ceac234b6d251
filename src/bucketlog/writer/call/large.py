"""Writes that take long to prepare. Each is prepared aside, and kept abreast of the log until its round.

So that round takes little longer than any other. Most large commits are posted with their findings, and share it.
The rest, and resets, are given a round of their own, which their writers make.
"""

from __future__ import annotations

import abc
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing
from itertools import islice
from typing import TYPE_CHECKING, NamedTuple, Protocol

from msgspec.structs import replace

from bucketlog.errors import Conflict, HistoryGone, InvalidInput, Unavailable
from bucketlog.local.copy import LocalView
from bucketlog.protocol.documents import MAX_COMMIT_RECORDS, require_commit_size, require_deletable
from bucketlog.protocol.encoding import MAX_EXPANDED_BYTES
from bucketlog.protocol.files import changes_file
from bucketlog.protocol.frames import Draft, Frame
from bucketlog.protocol.index import Index
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import MAX_VALUE_BYTES, Changes, Writes, prefix_end, show_key
from bucketlog.tuning import Tuning

if TYPE_CHECKING:
    from bucketlog.protocol.forejudge import Forejudgement
    from bucketlog.protocol.judge import RecentRounds

_RESTORE_S = 1.0
_FRAMING_BYTES = 16  # at most, beside each record in an attachment
_ABSORB_KEY_S, _ABSORB_BYTE_S = 3e-6, 1e-8
_MOST_GUESSES = 3


class Overtaken(Unavailable):
    """What was prepared can no longer be brought up to date, and must be prepared again."""


class Log(Protocol):
    @property
    def rounds(self) -> Callable[[int, int], AsyncGenerator[list[Frame], None]]: ...

    @property
    def changes_in(self) -> Callable[[Frame], Awaitable[Changes]]: ...


class LargeWrite(abc.ABC):
    """A write that was prepared at one position, and takes in later changes until its round."""

    keeps_turn = False  # its caller needs the next swap too
    download: tuple[str, int] = "", 0  # the manifest whose parts others will need, and the size of the new ones

    def __init__(self, at: Position) -> None:
        self.at = at  # it has taken in the log up to here
        self.absorb_s = _RESTORE_S  # how long others may need to take its round in
        self.payloads: dict[str, bytes] = {}  # of its attachment

    @abc.abstractmethod
    async def carry(self, changes: Changes) -> None:
        """Take in what others have written."""

    @abc.abstractmethod
    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        """The round after `at`, where `view` is. An error withdraws the write."""

    async def advance(self, log: Log, to: Position) -> None:
        async def take_in(changes: Changes, at: Position) -> None:
            await self.carry(changes)
            self.at = at

        await _follow(log, self.at, to, take_in)


async def _follow(log: Log, at: Position, to: Position, take: Callable[[Changes, Position], Awaitable[None]]) -> None:
    """Gives `take` every change between the two, in batches, each with the position after it."""
    try:
        async with aclosing(log.rounds(at.round, to.round)) as batches:
            async for frames in batches:
                if not frames[0].follows(at):
                    raise HistoryGone
                if any(frame.is_reset for frame in frames):
                    raise Overtaken("Another import or rewind came first, so nothing was written. Try again.")
                changes = Changes()
                for frame in frames:
                    more = await log.changes_in(frame)
                    changes.extend(more.keys, more.values, more.versions)
                await take(changes, at := frames[-1].position(to.store_id))
        if at.round == to.round and at.chain != to.chain:
            raise HistoryGone
    except HistoryGone:
        raise Overtaken("The log was collected or recovered meanwhile. Nothing was written: try again.") from None


class Untouched(NamedTuple):
    """A precondition that no version can express: nobody has written these keys since, even by deleting absent ones.

    Only the log shows that, so a commit that has one is judged ahead, however small it is.
    """

    keys: frozenset[bytes]
    since: Position

    async def require(self, log: Log, through: Position) -> None:
        async def check(changes: Changes, _: Position) -> None:
            if touched := self.keys.intersection(changes.keys):
                shown = show_key(min(touched))
                message = f"{shown!r} was written meanwhile, so nothing was written. Read it again and retry."
                raise Conflict(message, shown)

        await _follow(log, self.since, through, check)


class LargeCommit(LargeWrite):
    def __init__(self, at: Position, judgement: Forejudgement) -> None:
        super().__init__(at)
        self.judgement = judgement

    async def carry(self, changes: Changes) -> None:
        self.judgement.note_changes(changes.keys)

    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        from bucketlog.protocol.judge import Judge  # which a command that only reads need not load

        judge = Judge(view, self.at, forejudged={proposal.id: self.judgement.remainder})
        return judge.build([proposal], recent, index, {})


def absorb_s(keys: int, size: int) -> float:
    """How long a process may need to take in so many changes."""
    return max(_ABSORB_KEY_S * keys, _ABSORB_BYTE_S * size)


def keys_under(request: Request, view: LocalView) -> list[bytes]:
    """Those that its prefixes delete, and that it does not write otherwise."""
    from bucketlog.protocol.judge import Prefixes

    doomed: dict[bytes, None] = {}
    room = MAX_EXPANDED_BYTES - request.writes.size() - _FRAMING_BYTES * len(request.writes.keys)
    for prefix in Prefixes(request.prefixes).outermost:
        for key, _, _ in islice(view.scan(prefix, prefix_end(prefix)), MAX_COMMIT_RECORDS + 1):
            doomed[key] = None
            if (room := room - len(key) - _FRAMING_BYTES) < 0:  # no reader would expand its attachment
                raise InvalidInput(
                    f"The keys that start with {show_key(prefix)!r} are too long in all for one commit. Nothing was "
                    "deleted: use `del --prefix` or `db.delete_prefix`, which go in steps."
                )
        require_deletable(len(doomed), show_key(prefix))
    named = set(request.changes()) if doomed else ()
    return [key for key in doomed if key not in named]


class PatchedAhead:
    """Turns one commit's patches of big records into puts that expect the versions patched.

    The results then go in its attachment. In `head`, each later round would have to upload them again.
    """

    def __init__(self, tuning: Tuning) -> None:
        self._most_inline_bytes = tuning.large_bytes // 10  # of all the results
        self._least_bytes = tuning.attachment_bytes // 64  # of one, for it to be worth the risk of a conflict
        self.guessed: dict[bytes, int] = {}  # the versions that the last request expects, unasked
        self._busy: set[bytes] = set()  # records that others write: the round patches those
        self._guesses = 0

    def of(self, request: Request, view: LocalView) -> Request:
        """Slow. Raises `InvalidInput` if the results are more than a commit may hold."""
        from bucketlog.protocol.judge import Prefixes, patched

        prefixes, expect, size = Prefixes(request.prefixes), dict(request.expect), 0
        results: dict[bytes, bytes] = {}
        versions: dict[bytes, int] = {}
        for key, patch in request.patches:
            old, version = view.get(key) or (b"null", 0)
            result = patched(target := b"null" if prefixes.over(key) else old, patch) or b""
            result = b"" if changes_file(target, result) else result  # the round refuses an empty one's patch
            require_commit_size(0, size := size + len(key) + len(result))
            if self.guessed.get(key, version) != version or expect.get(key, version) != version:
                self._busy.add(key)
            if result and self._least_bytes <= len(result) <= MAX_VALUE_BYTES and key not in self._busy:
                results[key], versions[key] = result, version
        require_commit_size(0, size + request.writes.size())
        self._guesses, self.guessed = self._guesses + 1, {}
        if size <= self._most_inline_bytes or self._guesses > _MOST_GUESSES:
            return request
        self.guessed = {key: version for key, version in versions.items() if key not in expect}
        return replace(
            request,
            writes=Writes([*request.writes.keys, *results], [*request.writes.values, *results.values()]),
            expect=[*request.expect, *self.guessed.items()],
            patches=[(key, patch) for key, patch in request.patches if key not in results],
        )
