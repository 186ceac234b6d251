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

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.errors import Corrupt, HistoryGone, Unavailable
from bucketlog.local.copy import LocalCopy, LocalView
from bucketlog.protocol.documents import MAX_COMMIT_RECORDS, require_deletable
from bucketlog.protocol.forejudge import Forejudgement
from bucketlog.protocol.frames import Draft, Frame, attachment_payload, attachment_writes
from bucketlog.protocol.index import Index
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import Changes, Writes, prefix_end, show_key
from bucketlog.replica.replica import Replica
from bucketlog.tasks import Signal, retrieve_failure

_RESTORE_S = 1.0
_ABSORB_KEY_S = 3e-6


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


class LargeCommit(LargeWrite):
    """Slow to make. `doomed` are the keys that `uploaded` deletes only for being under a prefix."""

    def __init__(self, request: Request, uploaded: Writes, view: LocalView, doomed: Iterable[bytes] = ()) -> None:
        super().__init__(view.position)
        self._judgement = Forejudgement(request, uploaded, view, view.get_many, view.position)
        self.absorb_s = _ABSORB_KEY_S * (len(uploaded.keys) + len(request.adds) + len(request.patches))
        self._doomed = dict.fromkeys(doomed, True)  # whether each is still there

    @property
    def deleted(self) -> int:
        return sum(self._doomed.values())

    async def carry(self, changes: Changes) -> None:
        self._judgement.note_changes(changes.keys)
        for key, value in zip(changes.keys, changes.values, strict=True):
            if key in self._doomed:
                self._doomed[key] = value is not None

    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        return self._judgement.build(proposal, view, self.at, recent, index)


def keys_under(request: Request, view: LocalView) -> list[bytes]:
    """Those that its prefixes delete, and that it does not write otherwise."""
    doomed: dict[bytes, None] = {}
    for prefix in request.prefixes:
        rows = islice(view.scan(prefix, prefix_end(prefix)), MAX_COMMIT_RECORDS + 1)
        doomed.update((key, None) for key, _, _ in rows)
        require_deletable(len(doomed), show_key(prefix))
    named = {*request.writes.keys, *(key for key, _ in request.adds + request.patches)} if doomed else ()
    return [key for key in doomed if key not in named]


class Prepared(NamedTuple):
    payload: bytes
    writes: Writes
    large: LargeCommit | None


class Preparations:
    """Gets proposals ready to judge: their attachments, and the large commits that release 0.1.0 posts."""

    def __init__(self, client: BucketClient, local: LocalCopy, replica: Replica, progressed: Signal) -> None:
        self._client = client
        self._local = local
        self._replica = replica
        self._progressed = progressed
        self._preparing: dict[bytes, asyncio.Task[Prepared | None]] = {}
        self.own: dict[str, bytes] = {}  # payloads that need no download

    def prepared(self, id: bytes, request: Request) -> Prepared | None:
        """None until it is ready; `progressed` is signalled then. Raises `Corrupt` if the local copy is damaged."""
        if id not in self._preparing:
            task = self._preparing[id] = asyncio.create_task(self._prepare(request))
            task.add_done_callback(retrieve_failure)
            task.add_done_callback(lambda _: self._progressed.notify())
        task = self._preparing[id]
        if not task.done():
            return None
        if task.exception() or task.result() is None:
            del self._preparing[id]
        return task.result()

    def keep_only(self, ids: Iterable[bytes]) -> None:
        for id in sorted(self._preparing.keys() - ids) if self._preparing else ():
            self._preparing.pop(id).cancel()

    async def _prepare(self, request: Request) -> Prepared | None:
        key, env, payload, writes = request.attachment, self._client.env, b"", Writes()
        if key:
            try:
                decode = partial(attachment_payload, self._replica.store_id)
                writes = attachment_writes(payload := self.own.get(key) or await self._client.read(key, decode))
            except (Unavailable, Corrupt) as error:
                logger.warning("skipping a large commit for now: %s", error)
                await asyncio.sleep(1)
                return None
        if request.key_count() + len(writes.keys) <= env.tuning.large_keys or request.prefixes:
            return Prepared(payload, writes, None)
        large = await env.offload(partial(LargeCommit, request, writes, self._local.view()))
        large.payloads = {key: payload} if key else {}
        return Prepared(payload, writes, large)
