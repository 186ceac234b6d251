"""An open checkout, and every operation on it. Code that few programs need is imported on first use."""

from __future__ import annotations

import asyncio
import math
import os
import re
import threading
import weakref
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager, asynccontextmanager, nullcontext, suppress
from copy import copy
from datetime import datetime, timedelta
from functools import partial
from itertools import chain, islice
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, Self, TypeVar

from msgspec import Raw
from msgspec.structs import replace

from bucketlog.api import attempts  # noqa: F401 (now, so that no first transaction needs the installation)
from bucketlog.api.administration import AsyncAdministration
from bucketlog.api.bare_checkout import close_checkout, keep_up_if_overdue, tend_checkout
from bucketlog.api.guards import guard_methods
from bucketlog.api.handles import tracked
from bucketlog.api.jobs import AsyncJobLedger, JobWrites
from bucketlog.api.leases import AsyncLease, LeaseBlock, open_grants, wait_s
from bucketlog.api.ordering import ordered
from bucketlog.api.records import KeyList, get_record
from bucketlog.api.results import (
    BucketStatus,
    Exported,
    Imported,
    LeaseInfo,
    Names,
    OnDemandStatus,
    Position,
    Record,
    Status,
    SyncState,
    epoch_seconds,
)
from bucketlog.api.runners import AsyncQueues, AsyncRunners, QueueWrites, RunnerWrites
from bucketlog.api.scans import Scan
from bucketlog.api.schedules import AsyncScheduleBook, ScheduleWrites
from bucketlog.api.streams import AsyncListing, AsyncPositions, AsyncStream, AsyncWatch
from bucketlog.api.triggers import AsyncTriggers
from bucketlog.api.views import At, PendingRead, PendingScan, View, Where
from bucketlog.api.writes import AsyncWriteHandle, AsyncWrites
from bucketlog.checkout import Checkout, TrackedCall, internal_writes, naming_writes, own_line
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.errors import Diverged, InvalidInput, NotLive, Unavailable
from bucketlog.history.events import Commit, Difference, Event, Reverted
from bucketlog.leases.fencing.fences import (
    borrowed_clock,
    own_fences,
    unfenced,
)
from bucketlog.leases.grants import DEFAULT_TTL_S, lease_of_kind, user_lease
from bucketlog.local.folder import kept_copies
from bucketlog.local.view import LocalView
from bucketlog.protocol.divergence import require_kept, require_lineage
from bucketlog.protocol.documents import (
    decode_value,
    encode_key,
    encode_text,
    key_range,
    require_commit_number,
    require_limit,
    require_message,
)
from bucketlog.protocol.places import Home
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog.tasks import Progress, call_on, run_all, stop

if TYPE_CHECKING:
    from bucketlog.history.past import Past
    from bucketlog.jobs.definitions import JobDefinition, JobFunction
    from bucketlog.jobs.model import WorkControl, WorkEvent, WorkReport
    from bucketlog.jobs.runner.execution import LeaseMethods
    from bucketlog.jobs.steering import SettingChange
    from bucketlog.leases.regaining import Holding

T = TypeVar("T")

_closing: set[asyncio.Task[None]] = set()  # a loop holds its tasks only weakly
_LINEAGE = re.compile("[0-9a-fA-F]{16}")

_KEYS_ON_THE_LOOP = 200
_NAMES_AT_ONCE = 4096


class AsyncDatabase(AsyncAdministration):
    """An open checkout. `None`, `False` and empty results are confirmed answers: a failed read raises.

    Use it from the event loop that opened it.
    """

    _lease_methods: LeaseMethods  # set as it is opened, since they need the blocking API

    def __init__(self, checkout: Checkout, max_staleness: float | None, follow: bool, opened_at: Path) -> None:
        super().__init__(checkout, max_staleness)
        self._opened_at = opened_at  # in or below the workspace
        self._owns_loop = False  # as a blocking database does, whose user's functions must not run on it
        self._keeper: Callable[[], object] = weakref.ref(self)  # it closes once nothing refers to that
        self._stop_watching = when_dropped(self, asyncio.get_running_loop(), partial(close_checkout, checkout))
        checkout.fetching.borrow_clock = borrowed_clock
        tend_checkout(checkout, follow)
        self._unasked_upkeep = checkout.in_background(_keep_up_the_store(checkout)) if follow else None

    async def close(self) -> None:
        """Stop following the log. It may first do overdue upkeep, or serve other writers, for a few seconds."""
        if checkout := self._open_checkout:
            self._open_checkout = None
            self._stop_watching()
            self._forget_past()
            try:
                if self._unasked_upkeep:  # a store may be used only by scripts too short for the background to help
                    await stop(self._unasked_upkeep)
                    with internal_writes():
                        await keep_up_if_overdue(checkout)
            finally:
                await close_checkout(checkout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def write(self) -> AsyncDatabaseHandle:
        """A handle for one call that may be interrupted, of any kind. Its `settle` then tells whether that is saved."""
        return AsyncDatabaseHandle(self, TrackedCall())

    # Reading

    @property
    def position(self) -> Position:
        """Where the local copy is now, without asking the bucket."""
        return Position.of(self._checkout.shown_position)

    async def get(self, key: str, *, type: Any = None) -> Record:
        """The key's record. An absent key has version 0, and the value None.

        With a `type`, such as a dataclass or a msgspec struct, the value is checked and given as one.
        """
        return await get_record(self._checkout, key, self._max_staleness, type)

    async def get_many(self, keys: Iterable[str], *, at: At | None = None, type: Any = None) -> list[Record]:
        """A record for each key, in their order, all from one commit."""
        wanted, checkout = KeyList(keys, type), self._checkout
        if at is not None:
            return await wanted.read_past(await self._past(at))
        if len(wanted.keys) <= _KEYS_ON_THE_LOOP:
            return await checkout.read(wanted.read, self._max_staleness, may_be_thin=True)
        return await read_off_the_loop(checkout, wanted.read, self._max_staleness, may_be_thin=True)

    def scan(
        self,
        prefix: str = "",
        *,
        start: str | None = None,
        end: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
        at: At | None = None,
        where: Where | None = None,
        fields: Iterable[str] | None = None,
        sort: Iterable[str] | None = None,
        type: Any = None,
    ) -> PendingScan:
        """The records whose keys have the prefix, from `start` up to but not including `end`, all from one commit.

        `where` keeps those that meet each (field, operator, value), and `fields` gives only those of each value.
        `sort` orders them by those fields, from the greatest if a dash comes before the name, and then by key.
        `at` names an earlier commit, for which it fetches only what the scan needs.
        """
        require_limit(limit)
        conditions: Any = None
        order: Any = None
        if where is not None or fields is not None or sort is not None:  # read once, since the scan may be tried again
            from bucketlog.queries.search import Question

            question = Question.of(key_range(prefix, start, end), reverse, limit, where, fields, sort)
            conditions, fields, order = question.conditions, question.fields, question.order
        scan = partial(
            View.scan,
            prefix=prefix,
            start=start,
            end=end,
            reverse=reverse,
            limit=limit,
            where=conditions,
            fields=fields,
            sort=order,
            type=type,
        )
        reach = *key_range(prefix, start, end), reverse, None if conditions or order else limit
        return PendingScan(lambda view: scan(self._view_of(view, at)), at, partial(self._read_at, reach))

    async def ls(self, prefix: str = "", *, limit: int | None = None, at: At | None = None) -> Names:
        """The next level of names under the prefix: each key, or its start up to and including the next slash."""
        batches = [names async for names in self._names(prefix, limit, at)]
        return Names(chain.from_iterable(batches), batches[0].commit, batches[0].lineage)

    async def _names(self, prefix: str, limit: int | None, at: At | None) -> AsyncIterator[Names]:
        """In batches, of which there is at least one."""
        view = await self._read_at((*key_range(prefix), False, None), self._view_of, at)
        names, is_full = chain.from_iterable(view._names(prefix, limit)), True
        while is_full:
            some = islice(names, _NAMES_AT_ONCE)
            yield (batch := await self._checkout.env.offload(partial(Names, some, view.commit, view.lineage)))
            is_full = len(batch) == _NAMES_AT_ONCE

    def view(self, at: At | None = None) -> PendingRead[View]:
        """One commit, however long you read: the current one, or the earlier one that `at` names.

        A blocking view of the past fetches what each read needs. An async one fetches all at once, so that its reads
        never wait: for a few records, `get_at` and `scan` cost less.
        """
        return PendingRead(partial(self._view_of, at=at), at, partial(self._read_at, (*key_range(), False, None)))

    def _view_of(self, view: LocalView, at: At | None = None) -> View:
        """The past has no indexes, since its tables are not kept for long enough to repay them."""
        checkout = self._checkout
        keeper = None if view.always_holds(*key_range()) else self._keeper()
        return View(view, checkout.note_damage, checkout.env, checkout.folder if at is None else None, keeper)

    async def _read_at(
        self, reach: tuple[bytes, bytes, bool, int | None], read: Callable[[LocalView], T], at: At | None
    ) -> T:
        """`reach` is the scan that covers what `read` will read: its start, end, direction and limit."""
        if at is None:
            return await self._checkout.read(read, self._max_staleness, may_be_thin=True)
        past = await self._past(at)

        async def read_past() -> T:
            return read(await past.view(*reach))

        return await self._checkout.repairing(read_past)

    async def sync(self, to: int | None = None, *, lineage: str | None = None) -> Position:
        """The position, confirmed now. With `to`, it waits up to the timeout for that commit.

        It raises `HistoryGone` if a recovery left that out. A store that has been recovered needs its `lineage` too.
        """
        checkout = self._checkout
        if to is not None:
            require_commit_number(to, "commit to wait for")
        if lineage is not None and not (to is not None and isinstance(lineage, str) and _LINEAGE.fullmatch(lineage)):
            raise InvalidInput("A lineage is 16 hex digits, as a saved write gives it, and needs a commit to wait for.")
        position = await checkout.sync(may_be_thin=True)

        async def require_in_log() -> None:
            if to is not None and (lineage is not None or position.commit > RECOVERY_GAP):
                lineages = (await checkout.head()).index.lineages
                if lineage is not None:
                    require_lineage(to, bytes.fromhex(lineage), lineages)
                require_kept(to, lineages)
                if lineage is None and any(each.cause == "recover" for each in lineages):
                    raise InvalidInput(
                        f"This store has been recovered, so a lost commit may have had the number {to} too",
                        advice="Give the lineage that its write reported, with --lineage or lineage=.",
                    )

        if to is not None and position.commit < to:  # which might never come
            await require_in_log()
        left_s = checkout.env.patience(checkout.timeout_s)
        while to is not None and position.commit < to:
            if not (remaining_s := left_s()):
                raise Unavailable(
                    f"Commit {to} did not arrive within {checkout.timeout_s:g} s; this checkout is at commit "
                    f"{position.commit}. Check the number, or wait longer with a larger timeout."
                )
            position = await checkout.wait_for_round(position.round, remaining_s, may_be_thin=True)
        await require_in_log()
        return Position.of(position)

    def follow(self) -> AsyncStream[Position]:
        """The position now, and then each time that the local copy shows a later commit."""
        return AsyncPositions(self)

    async def status(self, *, offline: bool = False) -> Status:
        """Catch up, unless `offline`, and describe the checkout. Trouble with the bucket is reported, not raised."""
        narrowing = self._checkout.narrowing
        why_wide = narrowing.why_wide()
        with narrowing.staying_wide(lingers=False):  # or looking would change what it shows
            return await self._status(offline, why_wide)

    async def _status(self, offline: bool, why_wide: str | None) -> Status:
        from bucketlog.api.problems import with_problems
        from bucketlog.history.second_passes import last_due_at
        from bucketlog.jobs.ages import Ages
        from bucketlog.jobs.ledger import pruning
        from bucketlog.maintenance.lateness import is_late
        from bucketlog.maintenance.mirror import examine_mirror
        from bucketlog.places.failovers import unretired

        checkout, is_expiry_late = self._checkout, False
        state: SyncState = "offline"
        head = bucket = problem = copy_of = mirror = None
        if not offline:
            try:
                head, polling = await checkout.head(), await checkout.read(Polling.of, None)
                copy_of = await _copy_of(checkout, head.index.home)
                mirror = None if copy_of else await examine_mirror(checkout, head)
                is_expiry_late = not copy_of and (
                    await is_late(checkout, head) or await pruning.is_late(checkout, head)
                )
                state, bucket = "current", BucketStatus.of(head, polling, checkout.env.tuning)
            except (Unavailable, Diverged, NotLive) as error:
                state, problem = "diverged" if isinstance(error, Diverged) else "unreachable", str(error)
        held, ages, copy_round = await checkout.read_as_is(
            lambda view: ((checkout.local.shown_view() or view).status, Ages.of(checkout, view), view.position.round)
        )
        if lacks_jobs := bucket is None and copy_round < held.position.round:  # thin rounds say nothing of them
            ages = Ages(None, 0.0, None, 0.0, {})
        status = Status(
            commit=held.position.commit,
            lineage=held.position.lineage.hex(),
            digest=held.position.digest.hex(),
            url=checkout.url,
            path=str(checkout.folder.parent),
            state=state,
            problem=problem,
            confirmed_age_s=None if held.confirmed_at is None else max(0, checkout.env.now() - held.confirmed_at),
            changed_at=held.position.time,
            disk_bytes=checkout.local.disk_bytes(),
            bucket=bucket,
            kept_copies=list(map(str, kept_copies(checkout.folder))),
            copy_of=copy_of,
            mirror=mirror,
            on_demand=None if held.keep is None else await _on_demand_status(checkout, held.keep, why_wide),
            second_pass_at=await checkout.read_as_is(last_due_at),
            is_expiry_late=is_expiry_late,
            unretired=await checkout.read_as_is(partial(unretired, own_endpoint=checkout.bucket.endpoint)),
            **ages._asdict(),
        )
        return await with_problems(checkout, status, head if bucket else None, lacks_jobs)

    @property
    def is_combining(self) -> bool:
        """Whether this process is landing other writers' proposals just now."""
        return self._checkout.health.is_combining

    # History

    def watch(self, prefix: str = "", after: int | None = None, *, through: int | None = None) -> AsyncWatch[Event]:
        """Each change to a key with the prefix, from now or after a commit, for ever or through a commit.

        A rewind or recovery comes as a `LineageChanged`. Raises `HistoryGone` rather than skip a change.
        """
        from bucketlog.history.feed import Feed

        start = partial(Feed, self._checkout, key_range(prefix), through=through)
        if through is not None:
            require_commit_number(through, "last commit")
        return AsyncWatch.of(self, start, after)

    def log(
        self,
        prefix: str | None = None,
        *,
        key: str | None = None,
        author: str = "",
        since: float | datetime | None = None,
        until: float | datetime | None = None,
        limit: int | None = None,
        after: int | None = None,
        oldest_first: bool = False,
        system: bool = False,
        brief: bool = False,
    ) -> AsyncListing[Commit]:
        """The commits that the bucket keeps, newest first; with a prefix or key, those that changed it.

        `author` is any part of the author's name. `since` and `until` are Unix seconds or datetimes, and count as
        inside. `after` gives the commits after that one, oldest first. `system` adds those that touch only leases and
        jobs. `brief` lists only the first keys of large commits, and spares their download.

        Raises `HistoryGone` if `since` or `after` is before the kept history, or if only dropped commits can match.
        """
        from bucketlog.history.commits import CommitLog, Query

        if key is not None and prefix:
            raise InvalidInput("Give a key or a prefix, not both.")
        require_limit(limit)
        query = Query(
            keys=key_range(prefix) if prefix else None,
            key=None if key is None else encode_key(key),
            author=encode_text(author, "name").decode(),
            since=epoch_seconds(since, "since", -math.inf),
            until=epoch_seconds(until, "until", math.inf),
            after=None if after is None else require_commit_number(after, "commit"),
            is_forwards=after is not None or oldest_first,
            system=system,
            brief=brief,
        )
        return AsyncListing(self, CommitLog(self._checkout, query).next_batch, limit)

    def show(self, commit: int, prefix: str = "", *, limit: int | None = None) -> AsyncListing[Difference]:
        """Each key that a commit or an import wrote, in key order, with the old value beside the new."""
        from bucketlog.history.archive import Archive
        from bucketlog.history.differences import Shown

        require_limit(limit)
        shown = Shown(Archive(self._checkout), require_commit_number(commit, "commit"), key_range(prefix), limit)
        return AsyncListing(self, shown.next_batch, limit)

    async def get_at(self, key: str, commit: At, *, type: Any = None) -> Record:
        """The record as it was at that commit. Raises `HistoryGone` if the bucket no longer keeps it."""
        return (await KeyList([key], type).read_past(await self._past(commit)))[0]

    async def get_file(
        self,
        key: str,
        to: str | os.PathLike[str] | IO[bytes],
        *,
        at: At | None = None,
        missing_ok: bool = False,
        progress: Progress | None = None,
    ) -> Record:
        """Write a file's bytes to a path, whole or not at all, or to a binary stream. Gives its record.

        If that is absent, nothing is written. So it raises unless `missing_ok`, or an older file would pass for it.
        """
        from bucketlog.files.downloads import download, require_target

        require_target(to)
        if not (record := await (self.get(key, type=Raw) if at is None else self.get_at(key, at, type=Raw))):
            if missing_ok:
                return record
            raise InvalidInput(f"There is no file {key!r} at commit {record.commit}.")
        await download(self._checkout, key, stored := bytes(record.value), to, progress)
        return replace(record, value=decode_value(stored))

    @ordered
    async def revert(
        self,
        commit: int | None = None,
        *,
        author: str | None = None,
        since: float | datetime | None = None,
        until: float | datetime | None = None,
        prefix: str = "",
        by_field: bool = False,
        skip_changed: bool = False,
        force: bool = False,
        dry_run: bool = False,
        message: str = "",
    ) -> Reverted:
        """Undo what one commit or import did to users' records, or all of an `author`'s from `since` to `until`.

        If any of one commit's keys have been written since, it raises a `Conflict` with those `keys`, unless
        `skip_changed` leaves them as they are. What is too much for one commit takes several.

        With `author` or `by_field` such keys are always skipped, and `prefix` may narrow it. `by_field` puts back the
        fields that nobody has changed since, even in records that someone has. `force` passes freezes and schemas.
        """
        from bucketlog.history.revert import Revert
        from bucketlog.history.revert_many import RevertMany
        from bucketlog.jobs.ledger.listing import submitted_in

        checkout, message = self._checkout, require_message(message)
        if author is None:
            if since is not None or until is not None or (prefix and not by_field):
                raise InvalidInput("A span of time needs an author, and a prefix needs that or --by-field (by_field=).")
            commit = require_commit_number(commit, "commit to revert")
            message = message or f"revert commit {commit}{' by field' * bool(by_field)}"
        elif commit is not None or since is None or not (author := encode_text(author, "name").decode()):
            raise InvalidInput("Give either a commit, or an author's name with the time to start from (--since).")
        with naming_writes():
            if commit is not None and not by_field:
                one = Revert(checkout, commit, skip_changed, *self._signed(message), bool(force))
                return await one.run(dry_run, submitted_in)
            message = message or f"revert the commits of {author!s:.500}"
            revert = RevertMany(checkout, key_range(prefix), by_field, *self._signed(message), bool(force))
            if not dry_run:
                await checkout.settle_abandoned_writes()
            if commit is not None:
                await revert.choose_commit(commit)
            else:
                span = epoch_seconds(since, "since", -math.inf), epoch_seconds(until, "until", math.inf)
                await revert.choose_by_author(author or "", *span)
            return await revert.run(dry_run)

    async def _past(self, commit: At) -> Past:
        from bucketlog.history.archive import Archive
        from bucketlog.history.dates import commit_at
        from bucketlog.history.earlier import archive_with
        from bucketlog.history.past import Past

        checkout = self._checkout
        if isinstance(commit, datetime | timedelta):
            commit = await commit_at(checkout, commit)
        if not (archive := self._archive) or not archive.footing.is_firm:
            archive = self._archive = Archive(checkout)
        max_staleness = math.inf if self._max_staleness is None else self._max_staleness
        await archive.refresh(require_commit_number(commit, "commit"), max_staleness)
        return Past(await archive_with(archive, commit), commit)

    # Leases and jobs

    @asynccontextmanager
    async def lease(self, name: str, ttl: float = DEFAULT_TTL_S, wait: float | None = 0) -> AsyncIterator[AsyncLease]:
        """Hold the lease for a block, fencing the process's writes. `wait` is in seconds; None waits for ever.

        Entering raises unless the lease was acquired, and leaving raises `LeaseLost` if it was lost meanwhile.
        """
        checkout = self._checkout
        lease = await self._acquire(name, ttl, wait)
        block = LeaseBlock(checkout, lease)
        try:
            with block.entered():
                yield AsyncLease(checkout, lease)
                await lease.goes_on_after(0)  # one that is only suspended is not lost
        except BaseException:
            await block.release(has_returned=False)
            raise
        else:
            await block.release(has_returned=True)
        finally:
            block.leave()

    def line(self) -> AbstractContextManager[None]:
        """The block's writes, and those of tasks that it starts, keep their order only among themselves.

        So they neither wait for the database's other writes nor hold them up. Use it with a plain `with`.
        A blocking database has no need of it, since threads have no order among themselves.
        """
        return own_line(line) if (line := self._checkout.line) else nullcontext()

    def unfenced(self) -> AbstractContextManager[None]:
        """A block whose writes to this store are no part of the work under any lease that this process holds or lost.

        It is a plain `with`, and covers this thread or task and the tasks that it starts.
        """
        return unfenced(self._checkout)

    async def leases(self, *, offline: bool = False) -> list[LeaseInfo]:
        """The open grants at a current commit, or `offline` in the local copy, in order of kind and name."""
        return await open_grants(self._checkout, offline)

    @ordered
    async def break_lease(
        self, name: str, *, generation: int | None = None, message: str = "", kind: str = "lock"
    ) -> LeaseInfo | None:
        """Commit that the holder may save nothing more, and stop its renewals. The lease is free a TTL later.

        None if nobody holds it, or if it does not have that `generation`. A job must be cancelled first.
        """
        from bucketlog.jobs.ledger.manage import with_broken_grant
        from bucketlog.leases.watching.breaking import break_lease

        message = require_message(message)
        if generation is not None:
            require_commit_number(generation, "generation")
        lease, complete = lease_of_kind(kind, name), partial(with_broken_grant, id=name) if kind == "job" else None
        broken = await break_lease(self._checkout, lease, generation, message, self._fences(), complete)
        return LeaseInfo.of(broken) if broken else None

    async def run_locked(
        self, name: str, command: Sequence[str], ttl: float = DEFAULT_TTL_S, wait: float | None = None
    ) -> int:
        """What `bucketlog lock` does. It handles signals, so its event loop must be on the main thread."""
        from bucketlog.supervisor.locks import run_locked

        return (await run_locked(self._checkout, user_lease(name), command, ttl, wait_s(wait))).status

    async def _acquire(self, name: str, ttl: float, wait: float | None) -> Holding:
        from bucketlog.leases.acquire import acquire
        from bucketlog.leases.regaining import kept_through_outages
        from bucketlog.supervisor.renewer.handle import use_renewer

        checkout = self._checkout
        use_renewer(checkout)  # the block may keep the GIL from its first line on
        lease = await acquire(checkout, user_lease(name), ttl, wait_s(wait), fences=own_fences(checkout))
        return kept_through_outages(checkout, lease)

    @property
    def jobs(self) -> AsyncJobLedger:
        """The ledger of jobs."""
        return AsyncJobLedger(self)

    @property
    def schedules(self) -> AsyncScheduleBook:
        """The schedules that the store holds."""
        return AsyncScheduleBook(self, self._opened_at)

    @property
    def triggers(self) -> AsyncTriggers:
        """The triggers that the store holds."""
        return AsyncTriggers(self)

    @property
    def runners(self) -> AsyncRunners:
        """The runners that are up."""
        return AsyncRunners(self)

    @property
    def queues(self) -> AsyncQueues:
        """The queues of jobs."""
        return AsyncQueues(self)

    @ordered
    async def apply(
        self,
        functions: Mapping[str, JobFunction | JobDefinition] | None = None,
        *,
        config: str | os.PathLike[str] | None = None,
        prune: bool = False,
        dry_run: bool = False,
        allow_expiry: bool = False,
        allow_removal: bool = False,
    ) -> list[SettingChange]:
        """Give the store the schedules, limits and queues that `work` would find here, and the file's other settings.

        Those that `functions` and `config` lack are removed only with `prune`. A new or shorter
        `keep` deletes records for good, so it needs `allow_expiry`. A dry run says how many. To remove a setting or
        loosen a limit needs `allow_removal`.
        """
        from bucketlog.jobs.definitions import find_config, find_definitions
        from bucketlog.jobs.steering import apply
        from bucketlog.jobs.triggers.triggers import read_triggers
        from bucketlog.maintenance.channels import read_channels
        from bucketlog.maintenance.expiry.rules import read_rules
        from bucketlog.maintenance.schemas import read_schemas
        from bucketlog.places.configured import warn_of_another_url

        places = self._checkout.folder.parent, self._opened_at, config
        definitions, path = find_definitions(*places, functions), find_config(*places, is_needed=not functions)
        rules, channels = (read_rules(path), read_channels(path)) if path else ({}, {})
        warn_of_another_url(path, self._checkout.url)
        triggers = read_triggers(path, definitions) if path else {}
        return await apply(
            self._checkout,
            definitions,
            rules,
            channels,
            triggers,
            prune,
            dry_run,
            allow_expiry,
            allow_removal,
            read_schemas(path),
        )

    async def work(
        self,
        functions: Mapping[str, JobFunction | JobDefinition] | None = None,
        *,
        concurrency: int = 1,
        ttl: float = DEFAULT_TTL_S,
        until_idle: bool = False,
        idle_timeout: float | None = None,
        max_jobs: int | None = None,
        queues: Iterable[str] | None = None,
        config: str | os.PathLike[str] | None = None,
        control: WorkControl | None = None,
        on_event: Callable[[WorkEvent], object] | None = None,
        json_output: bool = False,
    ) -> WorkReport:
        """Run the jobs that `functions` and `config`, or the workspace's bucketlog.toml, define.

        It goes on until `control` ends it, or the `max_jobs` that it may claim have ended, or, with `until_idle`, no
        job of its queues is running and none that it could do is pending; or it has had no job for `idle_timeout`.
        Functions and `on_event` run in threads, but `aio` runs async functions and `on_event` on its loop.
        """
        from bucketlog.jobs.definitions import find_definitions
        from bucketlog.jobs.runner.runner import work

        config = None if config is None else os.path.abspath(config)  # a reload may come after a `chdir`
        return await work(
            self._checkout,
            partial(find_definitions, self._checkout.folder.parent, self._opened_at, config, functions),
            async_in_threads=self._owns_loop,
            lease_methods=self._lease_methods,
            concurrency=concurrency,
            ttl=ttl,
            until_idle=until_idle,
            idle_timeout=idle_timeout,
            max_jobs=max_jobs,
            queues=queues,
            control=control,
            on_event=on_event,
            json_output=json_output,
        )

    # Files

    @ordered
    async def import_file(
        self,
        file: str | os.PathLike[str] | IO[bytes],
        format: str | None = None,
        *,
        key: str | None = None,
        header: bool = True,
        types: Mapping[str, str] | None = None,
        prefix: str = "",
        encoding: str | None = None,
        quoting: str | None = None,
        duplicates: str = "refuse",
        message: str = "",
        progress: Callable[[str, int, int], None] | None = None,
    ) -> Imported:
        """Put every record of a JSON Lines, CSV or TSV file, in one commit. Other records stay.

        `key` names the column or field that holds the keys, and `prefix` goes before each. `types` makes columns
        "int", "float", "number", "bool" or "json". `encoding` is UTF-8 unless given, and `quoting` may be "double" or
        "none". A repeated key is refused, unless `duplicates` is "last", which keeps the last record of each.
        With `header=False` the first row is a record too, and the columns are "column_1", "column_2" and so on.
        `progress(step, done, total)` may be called on any thread; a total of 0 is unknown.
        """
        from bucketlog.transfer.importer import Importer
        from bucketlog.transfer.options import Options, format_of

        message = require_message(message)
        format = format_of(file) if format is None else format
        options = Options(format, key, types or {}, prefix, encoding, quoting, duplicates, header)
        importer = Importer(self._checkout, file, options, progress)
        with naming_writes():  # it may be interrupted as it tidies up after its commit
            reached = await importer.run(*self._signed(message)) or self._checkout.position
        return Imported(reached.commit, reached.lineage.hex(), importer.records, importer.duplicates)

    async def export(
        self,
        file: str | os.PathLike[str] | IO[bytes],
        prefix: str = "",
        *,
        at: At | None = None,
        where: Where | None = None,
        fields: Iterable[str] | None = None,
        format: str | None = None,
        held: bool = False,
    ) -> Exported:
        """Write the current records, or those `at` an earlier commit, in key order, as `scan` would give them.

        `format` is "jsonl", "csv" or "parquet". By default a path's name tells it, and otherwise it is JSON Lines.
        A path is replaced only once they all are written. With `held` it is offline, and a checkout on demand leaves
        out the records that it would have to fetch.
        """
        from bucketlog.checkout.rescue import view_to_rescue
        from bucketlog.snapshots.folding import in_thread
        from bucketlog.transfer.exporting import export_format, replacing, write_lines
        from bucketlog.transfer.source import require_binary

        format = export_format(file, format)
        checkout = self._checkout
        if held or (at is None and self._max_staleness is None):
            view = await view_to_rescue(checkout, key_range(prefix), only_held=held, at=at)
            scan = self._view_of(view).scan(prefix, where=where, fields=fields)
        else:
            if at is None and self._max_staleness:
                await checkout.sync(may_be_thin=True)
            scan = await self.scan(prefix, at=at, where=where, fields=fields)._begun()

        def write_to(stream: IO[bytes], stop: threading.Event) -> int:
            if format == "jsonl":  # a filter's empty batches let it see `stop`
                return write_lines(scan._source.batches() if where else scan.raw_batches(), stream, stop)
            from bucketlog.transfer.table_exports import write_csv, write_parquet

            return (write_csv if format == "csv" else write_parquet)(scan._source, stream, stop)

        def write(stop: threading.Event) -> int:
            if isinstance(file, str | os.PathLike):
                with replacing(Path(file), checkout.env) as stream:
                    return write_to(stream, stop)
            require_binary(file, "write")
            return write_to(file, stop)

        return Exported(scan.commit, scan.lineage, await in_thread(checkout, write, file))


class AsyncDatabaseHandle(AsyncWriteHandle):
    """A write handle with the calls that a lease lacks."""

    revert = tracked(AsyncDatabase.revert)
    rewind = tracked(AsyncDatabase.rewind)
    import_file = tracked(AsyncDatabase.import_file)
    freeze = tracked(AsyncDatabase.freeze)
    unfreeze = tracked(AsyncDatabase.unfreeze)
    set_poll_budget = tracked(AsyncDatabase.set_poll_budget)
    set_mirror = tracked(AsyncDatabase.set_mirror, is_in_steps=True)
    remove_mirror = tracked(AsyncDatabase.remove_mirror, is_in_steps=True)
    break_lease = tracked(AsyncDatabase.break_lease, is_in_steps=True)
    apply = tracked(AsyncDatabase.apply, is_in_steps=True)
    gc = tracked(AsyncDatabase.gc, is_in_steps=True)

    def __init__(self, database: AsyncDatabase, call: TrackedCall) -> None:
        super().__init__(database, call)
        self.jobs, self.schedules = JobWrites(database.jobs, call), ScheduleWrites(database.schedules, call)
        self.queues, self.runners = QueueWrites(database.queues, call), RunnerWrites(database.runners, call)


guard_methods(AsyncDatabase, AsyncAdministration, AsyncWrites, AsyncStream, View, Scan)
guard_methods(AsyncJobLedger, AsyncScheduleBook, AsyncTriggers, AsyncRunners, AsyncQueues)


def checkout_of(database: AsyncDatabase) -> Checkout:
    """For the command and the lab. It is no method, so that it stays out of the users' API."""
    return database._checkout


def with_max_staleness(database: AsyncDatabase, max_staleness: float | None) -> AsyncDatabase:
    """For one call of `serve`. It shares the checkout, and must not be closed."""
    twin = copy(database)
    twin._max_staleness = max_staleness
    return twin


async def _on_demand_status(checkout: Checkout, keep: Sequence[bytes], why_wide: str | None) -> OnDemandStatus:
    cached_bytes = await checkout.env.offload(checkout.local.fetched_bytes)
    why_wide = why_wide and (
        await checkout.read_as_is(lambda _: checkout.narrowing.obstacle(checkout.health.header)) or why_wide
    )
    sizes = cached_bytes, checkout.env.tuning.fetched_bytes
    return OnDemandStatus([prefix.decode() for prefix in keep], *sizes, why_wide is None, why_wide)


async def _copy_of(checkout: Checkout, home: Home | None) -> str | None:
    with suppress(Unavailable):
        if await checkout.residence.is_home(home):
            return None
    return home.url if home else None


def when_dropped(
    owner: object, loop: asyncio.AbstractEventLoop, close: Callable[[], Coroutine[Any, Any, None]]
) -> Callable[[], object]:
    """Closes a database that nothing refers to, which would poll for ever. Gives the function that calls this off."""

    def start() -> None:
        _closing.add(task := loop.create_task(close()))
        task.add_done_callback(_closing.discard)

    finalizer = weakref.finalize(owner, call_on, loop, start)
    finalizer.atexit = False
    return finalizer.detach


async def _keep_up_the_store(checkout: Checkout) -> None:
    await asyncio.sleep(checkout.env.tuning.upkeep_check_s)  # so that a short script never pays for the imports
    from bucketlog.maintenance.census import Census
    from bucketlog.maintenance.maintainer import Maintainer

    with internal_writes():
        await run_all([Maintainer(checkout).run(), Census(checkout).run()])
