"""Undoes one commit by ordinary writes, each of which expects the record that it replaces.

A key counts as changed since if a later write to it stands, even one that left the same value or deleted it again.
"""

import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing
from functools import partial
from typing import Final, NamedTuple

from msgspec.structs import replace

from bucketlog.checkout import Checkout, Fence, Untouched, lineage_ended, note_whether_in_steps
from bucketlog.errors import Conflict, Error, OutcomeUnknown, Unfinished
from bucketlog.history import reading
from bucketlog.history.archive import Archive, Wanted
from bucketlog.history.differences import Differences, differences
from bucketlog.history.erasures import ERASED_KEY, require_unerased
from bucketlog.history.events import Reverted
from bucketlog.history.later_writes import REVERTS, LaterWrites
from bucketlog.local.merge import select
from bucketlog.local.view import LocalView
from bucketlog.protocol.files import files_in
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import SYSTEM, Changes, Writes, version_of

_NAMED_KEYS: Final = 10
_SMALLEST_PIECE: Final = 1000


class _Plan(NamedTuple):
    request: Request
    revived: Untouched | None
    changed: list[bytes]
    rivals: int  # how many of those were put since the plan before it
    no_erasure: Expectation


class _Tally:
    def __init__(self) -> None:
        self.restored = self.deleted = self.keys = 0
        self.changed: list[str] = []

    def add(self, plan: _Plan) -> None:
        values = plan.request.writes.values[: len(plan.request.expect)]
        self.deleted += (deleted := values.count(None))
        self.restored += len(values) - deleted
        self.changed += map(bytes.decode, plan.changed)


class Revert:
    """Every key is checked before any is written."""

    _later: LaterWrites  # to the batch that is being planned

    def __init__(
        self,
        checkout: Checkout,
        commit: int,
        skip_changed: bool,
        message: str,
        fences: Sequence[Fence],
        force: bool = False,
    ):
        self._checkout = checkout
        self._archive = Archive(checkout)
        self._commit = commit
        self._marker = REVERTS + b"%d" % commit
        self._skip_changed = skip_changed
        self._message = message or f"revert commit {commit}"
        self._fences, self._force = fences, force
        self._done = _Tally()
        self._planned_at = 0
        self._saved: list[Decision] = []
        self._is_in_steps = False

    async def run(self, dry_run: bool, submitted_in: Callable[[Changes], list[str]]) -> Reverted:
        """`submitted_in` finds the ids of new jobs among a commit's changes."""
        try:
            if not dry_run:
                await self._checkout.settle_abandoned_writes()
            self._planned_at = (await self._archive.refresh()).position.commit
            tally, only = await self._check()
            jobs = submitted_in(await self._system_changes())
            if not dry_run:
                if differing := tally.restored + tally.deleted + len(tally.changed):
                    self._is_in_steps = only is None
                    await self._write(*only) if only else await self._write_all()
                if tally.keys > differing and not self._saved:
                    await self._write_marker()
                tally = self._done
        except Error as error:
            if self._is_in_steps and isinstance(error, OutcomeUnknown):  # whose id would settle only one of them
                raise Unfinished(
                    f"The revert put back {self._done.restored + self._done.deleted:,} records, and then stopped at a "
                    "commit that may or may not be saved. Finish it with `--skip-changed`."
                ) from error
            if not self._saved or isinstance(error, Unfinished):
                raise
            cause = f"{error.key!r} was changed" if isinstance(error, Conflict) and error.key else type(error).__name__
            raise Unfinished(
                f"The revert put back {self._done.restored + self._done.deleted:,} records, up to commit "
                f"{self._saved[-1].commit}, and then stopped ({cause}). Finish it with `--skip-changed`."
            ) from error
        finally:
            self._archive.forget()
        last = self._saved[-1] if self._saved else None
        commit, lineage = last.commit if last else None, (last or self._checkout.position).lineage.hex()
        return Reverted(commit, lineage, tally.restored, tally.deleted, tally.changed, len(self._saved), dry_run, jobs)

    async def _system_changes(self) -> Changes:
        frame = await self._archive.round_of(self._commit)
        if not frame.may_change_under(SYSTEM):
            return Changes()
        changes = await reading.changes_in(self._checkout, frame, lambda at, _: at == self._commit)
        return select(changes, [at == self._commit for at in changes.versions])

    async def _check(self) -> tuple[_Tally, tuple[Differences, _Plan] | None]:
        """With the batch and its plan, if there is only one."""
        tally, only, count = _Tally(), None, 0
        async with aclosing(differences(self._archive, self._commit, Wanted())) as batches:
            async for batch in batches:
                tally.add(plan := await self._first_plan(batch))
                tally.keys += len(batch.keys)
                only = (batch, plan) if (count := count + 1) == 1 else None
        self._require_unchanged(tally.changed)
        return tally, only

    async def _write_marker(self) -> None:
        """With nothing to put back. Writes that repeated a value would otherwise stop earlier commits' reverts."""
        request = Request(Writes([self._marker], [None]), message=self._message)
        self._saved.append(await self._checkout.commit(request, self._fences))

    async def _write_all(self) -> None:
        async with aclosing(differences(self._archive, self._commit, Wanted())) as batches:
            async for batch in batches:
                await self._write(batch, await self._first_plan(batch))

    async def _write(self, batch: Differences, plan: _Plan) -> None:
        """If others keep changing its keys and those are to be skipped, it goes on in pieces that can get through."""
        checkout, done, count, conflicts = self._checkout, 0, len(batch.keys), 0
        left_s = checkout.env.patience(checkout.timeout_s)

        def plan_piece() -> Awaitable[_Plan]:  # the copy has just been brought up to a decision
            piece = slice(done, done + count)
            return self._plan(Differences(batch.keys[piece], batch.values[piece], batch.old[piece]))

        is_contended = plan.rivals > 1
        while True:
            if is_contended and self._skip_changed and count > _SMALLEST_PIECE:
                # Half the keys take half the time, and so meet a quarter of the rivals.
                count = max(int(count / 2 / math.sqrt(plan.rivals or 1)), _SMALLEST_PIECE)
                plan, left_s = await plan_piece(), checkout.env.patience(checkout.timeout_s)
            self._is_in_steps |= count < len(batch.keys)
            note_whether_in_steps(self._is_in_steps)
            await self._require_calls_lineage(plan)
            self._require_unchanged([key.decode() for key in plan.changed])
            try:
                if plan.request.expect:
                    request = replace(
                        plan.request, expect=[*plan.request.expect, plan.no_erasure], is_forced=self._force
                    )
                    self._saved.append(await checkout.commit(request, self._fences, large=plan.revived))
            except Conflict:
                plan, conflicts = await plan_piece(), conflicts + 1
                is_contended = max(conflicts, plan.rivals) > 1
                can_shrink = self._skip_changed and count > _SMALLEST_PIECE
                if conflicts > 1 and not can_shrink and not left_s():
                    raise
            else:
                self._done.add(plan)
                if (done := done + count) >= len(batch.keys):
                    return
                count, is_contended = count + count // 2, False
                plan, left_s = await plan_piece(), checkout.env.patience(checkout.timeout_s)

    async def _first_plan(self, batch: Differences) -> _Plan:
        async def search_log() -> None:
            view = await self._checkout.read(lambda view: view, 0)
            unclear = await self._checkout.env.offload(partial(self._unclear_at, view, batch))
            self._later = LaterWrites(self._archive, self._commit, unclear)
            if unclear:
                await self._later.read_through(view.position.round)
                await self._checkout.sync()  # that may have taken long

        await self._checkout.repairing(search_log)
        return await self._plan(batch)

    def _unclear_at(self, view: LocalView, batch: Differences) -> list[bytes]:
        """The keys that are as the commit left them, with no version to prove that nobody has written them."""
        rows = zip(batch.keys, batch.values, view.get_many(batch.keys), strict=True)
        return [key for key, value, now in rows if (now[0] == value and now[1] != self._commit if now else not value)]

    async def _plan(self, batch: Differences) -> _Plan:
        async def plan() -> _Plan:
            view = await self._checkout.read(lambda view: view, None)
            await self._later.read_through(view.position.round)
            if version_of(view, ERASED_KEY) > self._archive.head.position.commit:
                await self._archive.refresh()
            return await self._checkout.env.offload(partial(self._plan_at, view, batch))

        return await self._checkout.repairing(plan)

    def _plan_at(self, view: LocalView, batch: Differences) -> _Plan:
        no_erasure = require_unerased(view, self._archive.head, self._commit - 1)
        writes, expect, changed, rivals = Writes(), [], [], 0
        since, self._planned_at = self._planned_at, view.position.commit
        for key, value, old, now in zip(*batch, view.get_many(batch.keys), strict=True):
            if (old_value := old[0] if old else None) == value:
                continue
            now_value, version = now or (None, 0)
            if now_value == value and (version == self._commit or self._later.spares(key, view.position.commit)):
                writes.keys.append(key)
                writes.values.append(old_value)
                expect.append((key, version))
            else:
                changed.append(key)
                rivals += version > since
        writes.keys.append(self._marker)
        writes.values.append(None)
        request = Request(writes, [*expect], message=self._message, lineage=view.position.lineage)
        request.files, request.files_held_at = files_in(writes.values), self._commit - 1
        absent = frozenset(key for key, version in expect if not version)
        return _Plan(request, Untouched(absent, view.position) if absent else None, changed, rivals, no_erasure)

    async def _require_calls_lineage(self, plan: _Plan) -> None:
        if plan.request.lineage != await self._checkout.current_lineage():
            if not self._saved:
                raise lineage_ended()
            raise Unfinished(
                f"The revert put back {self._done.restored + self._done.deleted:,} records, and stopped as the store "
                "was rewound or recovered. If it is still wanted, repeat it with `--skip-changed`."
            )

    def _require_unchanged(self, changed: list[str]) -> None:
        if changed and not self._skip_changed:
            raise Conflict(
                f"Keys have been changed since commit {self._commit}, so nothing was written: "
                f"{_named(changed)}. Use `--skip-changed` to revert the rest.",
                changed[0],
                changed,
            )


def _named(keys: list[str]) -> str:
    more = f" and {len(keys) - _NAMED_KEYS:,} more" if len(keys) > _NAMED_KEYS else ""
    return ", ".join(map(repr, keys[:_NAMED_KEYS])) + more
