"""Writes that take long to prepare. Each is prepared aside, kept abreast of the log, and given a round of its own.

So its round takes little longer than any other, and losing a race costs it only what was written meanwhile.
"""

import abc
import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import aclosing
from functools import partial
from itertools import islice
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.errors import Conflict, Error, HistoryGone, InvalidInput, Unavailable
from bucketlog.local.copy import LocalView
from bucketlog.protocol.documents import MAX_COMMIT_RECORDS, require_commit_size, require_deletable
from bucketlog.protocol.encoding import MAX_EXPANDED_BYTES
from bucketlog.protocol.forejudge import Forejudgement
from bucketlog.protocol.frames import Draft, Frame, attachment_payload, attachment_writes
from bucketlog.protocol.index import Index
from bucketlog.protocol.json_text import merge_patch
from bucketlog.protocol.judge import Prefixes, RecentRounds
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import MAX_VALUE_BYTES, Changes, Writes, prefix_end, show_key
from bucketlog.tasks import Flag, retrieve_failure
from bucketlog.tuning import Tuning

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
        try:
            async with aclosing(log.rounds(self.at.round, to.round)) as batches:
                async for frames in batches:
                    if not frames[0].follows(self.at):
                        raise HistoryGone
                    if any(frame.is_reset for frame in frames):
                        raise Overtaken("Another import or rewind came first, so nothing was written. Try again.")
                    changes = Changes()
                    for frame in frames:
                        more = await log.changes_in(frame)
                        changes.extend(more.keys, more.values, more.versions)
                    await self.carry(changes)
                    self.at = frames[-1].position(to.store_id)
        except HistoryGone:
            raise Overtaken("The log was collected or recovered meanwhile. Nothing was written: try again.") from None


class Untouched(NamedTuple):
    """A precondition that no version can express: nobody has written these keys since, even by deleting absent ones.

    Only the log shows that, so a commit that has one is judged ahead, however small it is.
    """

    keys: frozenset[bytes]
    since: Position


class LargeCommit(LargeWrite):
    """Slow to make. `doomed` are the keys that `uploaded` deletes only for being under a prefix."""

    def __init__(
        self,
        request: Request,
        uploaded: Writes,
        view: LocalView,
        doomed: Iterable[bytes] = (),
        untouched: Untouched | None = None,
    ) -> None:
        self._untouched, since = untouched or (frozenset(), view.position)
        super().__init__(since)
        self._judgement = Forejudgement(request, uploaded, view, view.get_many, view.position)
        self.absorb_s = _ABSORB_KEY_S * (len(uploaded.keys) + len(request.adds) + len(request.patches))
        self.absorb_s = max(self.absorb_s, _ABSORB_BYTE_S * uploaded.size())
        self._doomed = dict.fromkeys(doomed, True)  # whether each is still there

    @property
    def deleted(self) -> int:
        return sum(self._doomed.values())

    async def carry(self, changes: Changes) -> None:
        if touched := self._untouched.intersection(changes.keys):
            shown = show_key(min(touched))
            raise Conflict(f"{shown!r} was written meanwhile, so nothing was written. Read it again and retry.", shown)
        self._judgement.note_changes(changes.keys)
        for key, value in zip(changes.keys, changes.values, strict=True):
            if key in self._doomed:
                self._doomed[key] = value is not None

    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        return self._judgement.build(proposal, view, self.at, recent, index)


def keys_under(request: Request, view: LocalView) -> list[bytes]:
    """Those that its prefixes delete, and that it does not write otherwise."""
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
    named = {*request.writes.keys, *(key for key, _ in request.adds + request.patches)} if doomed else ()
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
        prefixes, expect, size = Prefixes(request.prefixes), dict(request.expect), 0
        results: dict[bytes, bytes] = {}
        versions: dict[bytes, int] = {}
        for key, patch in request.patches:
            old, version = view.get(key) or (b"null", 0)
            result = merge_patch(b"null" if prefixes.over(key) else old, patch)
            require_commit_size(0, size := size + len(key) + len(result))
            if self.guessed.get(key, version) != version or expect.get(key, version) != version:
                self._busy.add(key)
            if self._least_bytes <= len(result) <= MAX_VALUE_BYTES and key not in self._busy:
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


class Prepared(NamedTuple):
    payload: bytes
    writes: Writes


class Preparations:
    """Fetches the attachments of proposals, while rounds go on without them."""

    def __init__(self, client: BucketClient, store_id: bytes, progressed: Flag) -> None:
        self._client = client
        self._store_id = store_id
        self._progressed = progressed
        self._preparing: dict[bytes, asyncio.Task[Prepared | None]] = {}
        self.own: dict[str, bytes] = {}  # payloads that need no download

    def prepared(self, id: bytes, key: str) -> Prepared | None:
        """None until it is ready; `progressed` is signalled then."""
        if id not in self._preparing:
            task = self._preparing[id] = asyncio.create_task(self._prepare(key))
            task.add_done_callback(retrieve_failure)
            task.add_done_callback(lambda _: self._progressed.set())
        task = self._preparing[id]
        if not task.done():
            return None
        if task.exception() or task.result() is None:
            del self._preparing[id]
        return task.result()

    def keep_only(self, ids: Iterable[bytes]) -> None:
        for id in sorted(self._preparing.keys() - ids) if self._preparing else ():
            self._preparing.pop(id).cancel()

    async def _prepare(self, key: str) -> Prepared | None:
        try:
            payload = self.own.get(key) or await self._client.read(key, partial(attachment_payload, self._store_id))
            return Prepared(payload, attachment_writes(payload))
        except Error as error:
            logger.warning("skipping a large commit for now: %s", error)
            await asyncio.sleep(1)
            return None
