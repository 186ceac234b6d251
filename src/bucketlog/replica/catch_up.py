"""Brings a local copy up to one version of `head`, by the cheapest of the log, layers and parts."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import aclosing, nullcontext, suppress
from functools import partial
from itertools import count
from typing import TYPE_CHECKING

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing, logger
from bucketlog.errors import Corrupt, Diverged, HistoryGone
from bucketlog.local.claims import Claim
from bucketlog.local.copy import Confirmation, LocalCopy
from bucketlog.local.footprints import note_leap
from bucketlog.local.holding import Keep
from bucketlog.local.owed import Owed
from bucketlog.protocol import divergence
from bucketlog.protocol.frames import Frame, attachment_payload
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.replica.proof import Proof
from bucketlog.replica.routes import Routes
from bucketlog.stored_log.lost_snapshots import LostSnapshots
from bucketlog.stored_log.rounds import list_rounds, read_attachments, read_rounds, split_after_attachments
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.stored_log.stamps import is_stamped
from bucketlog.tasks import Progress

if TYPE_CHECKING:
    from bucketlog.replica.planner import Planner

# A byte of log must be decoded and sorted; a byte of snapshot is only hashed and written.
# The true ratio is about 50 beside the bucket, and 3 over a link of 100 Mbit/s.
_REPLAY_COST_PER_BYTE = 16
_BESIDE_S = 0.035  # the quickest request, within the bucket's region. Further away, bytes are paid for
_FULL_LINK_S = 1.0  # where reading `head` takes longer than this, only the bytes count
_CHECK_BEAT_S = 0.25


class _Unprovable(Exception):
    """A short cut to a snapshot cannot show that the log has one of the checkout's claims."""


class CatchUp:
    """Applies rounds, and replaces a copy only once nothing in it can be lost."""

    def __init__(self, client: BucketClient, local: LocalCopy, objects: SharedObjects) -> None:
        self._client = client
        self._objects = objects
        self._local = local
        self._tailfuls = 0.0  # applied by this catch-up since it last compacted
        self._has_asked_again = False
        self.left_uncompacted = False  # it made runs, and did not merge them
        self.lost_snapshots = LostSnapshots(client, client.env.tuning.streamed_bytes)  # a tail is held in memory
        self.progress: Progress | None = None
        self.limit_bytes_per_s: float | None = None
        self.before_switching: Callable[[], Awaitable[object]] | None = None  # a join's

    async def apply(self, frames: list[Frame], store_id: bytes, confirmation: Confirmation | None) -> None:
        """They may end before the confirmed position, which then only says when they were asked for."""
        ends_there = confirmation and (not frames or frames[-1].round >= confirmation.position.round)
        if ends_there and not any(frame.has_attachments for frame in frames):
            self._local.append(frames, {}, confirmation)
            self._tailfuls = 0.0
            return
        for batch in split_after_attachments(frames):
            attachments = await read_attachments(self._objects, store_id, batch, keep=self._local.keep_prefixes)
            self._local.append(batch, attachments, confirmation)
            if ends_there and batch[-1] is frames[-1]:
                self._tailfuls = 0.0
            else:
                await self._bound_the_tail(batch)

    async def _bound_the_tail(self, applied: list[Frame]) -> None:
        """Reads and writes wait for this, so it is only for a long replay, and leaves folding for later.

        One large commit does not make a long replay.
        """
        tuning = self._client.env.tuning
        changes = sum(frame.change_count for frame in applied)
        self._tailfuls += max(min(0.5, changes / tuning.tail_changes), len(applied) / tuning.tail_rounds)
        if self._tailfuls >= 1 and self._local.needs_compacting():
            self._tailfuls, self.left_uncompacted = 0.0, True
            with suppress(Corrupt):  # whoever next reads the damaged file starts the repair
                await self._client.env.offload(partial(self._local.compact, quick=True))

    async def reach(self, held: Position, head: Head, confirmation: Confirmation, proof: Proof) -> None:
        tuning, planner = self._client.env.tuning, None
        cost = self._replay_cost(held, head) - tuning.replay_bias_bytes
        if self._local.keep_prefixes is None:
            planner = self._planner(head) if cost > 0 else None
            is_restored = bool(planner and await planner.can_beat(held, cost))
        else:
            skipped_bytes = head.index.snapshots[-1].position.log_bytes - held.log_bytes
            state = self._local.files.state()  # layers would bring the kept changes in its tail again
            repeated_bytes = state.position.log_bytes - state.base.log_bytes if state.keep else 0
            is_restored = cost == math.inf or skipped_bytes > tuning.layer_log_bytes + repeated_bytes
        if is_restored:
            await self.require_prefix(held, head)
        elif await self._replay(held, head, confirmation, proof):
            self._local.confirm(confirmation)
            self._tailfuls = 0.0
            return
        await self.restore(head, confirmation, proof, held=held, planner=planner)

    async def restore(
        self,
        head: Head,
        confirmation: Confirmation,
        proof: Proof | None = None,
        *,
        repair: bool = False,
        held: Position | None = None,
        planner: "Planner | None" = None,
    ) -> None:
        """For a poll, which is made again if this raises `Missing`."""
        if (keep := self._local.keep_prefixes) is None:
            planner = planner or self._planner(head)
            if not self._has_asked_again and planner.offer_beyond_head():
                self._has_asked_again = True  # once, since the offer may be of another history with this store's id
                raise Missing("Another checkout on this machine has seen a newer head")
            await self._restore_whole(head, confirmation, repair, held, planner, proof)
        else:
            await self._restore_on_demand(head, confirmation, keep, repair, proof)

    async def rebuild(self, head: Head, keep: Keep | None) -> None:
        """Replace a copy on demand that has reached `head` with one that keeps those prefixes, or every record."""
        if keep is None:
            await self._restore_whole(head, None)
        else:
            await self._restore_on_demand(head, None, keep)

    async def move_by_thin(self, head: Head) -> None:
        """To its newest snapshot, if thin rounds lead there. It needs only the index, and is no fresher afterwards."""
        await self._move_to_newest(head, None)

    async def leap_to_newest(self, head: Head) -> bool:
        """Like `move_by_thin`, but by layers. One of its segments must hold the round after the last that was shown."""
        shown, newest = self._local.shown_position(), head.index.snapshots[-1]
        if newest.reset_commit or head.position.lineage != shown.lineage or shown.round >= newest.position.round:
            return False
        return await self._is_in_history(self._client, shown, head) and await self._move_to_newest(head, shown)

    async def _move_to_newest(self, head: Head, shown: Position | None) -> bool:
        """`shown` is where it leaps from, and has been proved to be in the log. Without it, it goes by thin rounds."""
        from bucketlog.replica.on_demand import restore_on_demand

        held, at = self._local.status(), head.index.snapshots[-1].position

        async def require(claim: Claim) -> None:
            if isinstance(claim, Owed):
                is_proved = self._local.shows(claim) or (shown and await self._has_saved_round(head, claim))
            else:
                is_proved = self._leads_by_thin(claim, shown or at)
                is_proved = is_proved or (shown and await self._is_in_history(self._client, claim, head))
            if not is_proved:
                raise _Unprovable

        if not (held and held.keep is not None and held.confirmed_at is not None):
            return False
        stamp = Confirmation(at, "", held.confirmed_at, held.confirmed_wall, held.history_round, held.origins)
        proof = Proof(require)
        options = Head(at, head.combining, [], head.index), stamp, held.keep, False, None, None, None, proof
        try:
            await proof.extend(self._local.claims.on_the_way(self._local.files.state(), at))
            await restore_on_demand(self._client, self._objects, self._local, *options, only_by_thin=not shown)
        except _Unprovable:
            return False
        if has_moved := self._local.files.state().position == at:
            note_leap(self._local.folder, held.position, at)
        return has_moved

    def _leads_by_thin(self, start: Position, goal: Position) -> bool:
        if start == goal:
            return True
        stretch = self._local.thin_after(start.round, start.chain)
        return stretch is not None and stretch.passes(goal.round, goal.chain)

    async def _has_saved_round(self, head: Head, owed: Owed) -> bool:
        with suppress(HistoryGone):
            frames = await list_rounds(self._objects, head, owed.round - 1, owed.round)
            return bool(frames) and not owed.is_contradicted_by(frames[0].chain)
        return False

    async def _restore_on_demand(
        self,
        head: Head,
        confirmation: Confirmation | None,
        keep: Keep,
        repair: bool = False,
        proof: Proof | None = None,
    ) -> None:
        from bucketlog.replica.on_demand import restore_on_demand

        options = confirmation, keep, repair, self.progress, self.limit_bytes_per_s, self.before_switching, proof
        restore = partial(restore_on_demand, self._client, self._objects, self._local)
        await self.lost_snapshots.go_round(head, lambda it: restore(it, *options))

    async def _restore_whole(
        self,
        head: Head,
        confirmation: Confirmation | None,
        repair: bool = False,
        held: Position | None = None,
        planner: "Planner | None" = None,
        proof: Proof | None = None,
    ) -> None:
        """A layer of the log is only a short cut. It goes round one that is lost, and a repair trusts none."""
        from bucketlog.replica.restore import restore

        planner, limit = planner or self._planner(head), self.limit_bytes_per_s
        run = partial(restore, self._client, self._local, head, confirmation, progress=self.progress)
        run = partial(run, before_switching=self.before_switching, proof=proof)
        try:
            await run(plan=await planner.plan(held, only_resets=repair), repair=repair, limit_bytes_per_s=limit)
        except (Missing, DamagedObject):
            if repair or all(snapshot.is_base for snapshot in head.index.snapshots):
                raise
            await run(plan=await planner.plan(held, only_resets=True), limit_bytes_per_s=limit)

    def _planner(self, head: Head) -> "Planner":
        from bucketlog.replica.planner import Planner  # most commands never need it

        return Planner(self._client, self._local, self._objects, head, self._cost_per_log_byte)

    async def fetch_ahead(self, key: str, store_id: bytes) -> None:
        """An attachment, or the parts of a manifest."""
        from bucketlog.replica.restore import fetch_parts

        if "/snapshots/" in key:
            await fetch_parts(self._client, self._local, key)
        else:
            await self._objects.fetch_ahead(key, partial(attachment_payload, store_id))

    async def require_prefix(self, held: Position, head: Head, *, is_damaged: bool = False) -> None:
        """Before a copy is replaced, make sure that it holds nothing that the log lacks, or else keep it."""
        try:
            await self._require_prefix(held, head, is_damaged)
        except Diverged:
            if (settled := await self._kept_by_recovery(held, head)) is None:
                raise
            await self._require_prefix(settled, head, is_damaged)

    async def _require_prefix(self, held: Position, head: Head, is_damaged: bool) -> None:
        if await self._is_in_history(self._client, held, head):
            return self._note_leap(held, head, is_by_records=divergence.require_ancestor(held, head))
        damage = None if is_damaged else await self._find_damage()
        if is_remembered := await self._is_remembered(self._client, held, head):
            self._note_leap(held, head, is_by_records=divergence.has_same_records(held, head))
        if damage and not is_remembered:
            finding = f"it is too old to compare with the log, and its records do not match its own digest ({damage})"
            raise divergence.diverged(finding) from damage
        if damage or not is_remembered:  # the trail proves its position, but not what someone may have edited
            with suppress(Corrupt) if is_damaged or damage else nullcontext():
                await self.keep_copy()

    def _note_leap(self, held: Position, head: Head, *, is_by_records: bool) -> None:
        """Two histories can end in equal records, so only a chain proves descent."""
        named = [*(ref.position for ref in head.index.snapshots), *(each.fork for each in head.index.lineages)]
        if not is_by_records or any(at and at.chain == held.chain for at in named):
            note_leap(self._local.folder, held, head.position)

    async def _kept_by_recovery(self, held: Position, head: Head) -> Position | None:
        """The round of the copy's last commit, if a recovery kept that and lost only the rounds after it."""
        if head.position.round >= held.round + RECOVERY_GAP:
            with suppress(Corrupt, Diverged):
                if (settled := divergence.after_last_commit(held, self._local.recent_frames())) != held:
                    return settled if await self.is_proven_prefix(settled, head) else None
        return None

    async def is_proven_prefix(self, held: Position, head: Head, at: BucketClient | None = None) -> bool:
        """False if the bucket no longer has the evidence. Raises `Diverged` if it shows the opposite."""
        client = at or self._client
        return await self._is_in_history(client, held, head) or await self._is_remembered(client, held, head)

    async def _is_in_history(self, client: BucketClient, held: Position, head: Head) -> bool:
        if divergence.require_ancestor(held, head) or await is_stamped(client, head, held):
            return True
        try:
            async with aclosing(read_rounds(client, head, held.round, held.round + 1)) as batches:
                async for frames in batches:
                    divergence.require_follows(held, frames[0])
        except HistoryGone:
            return False
        return True

    async def _is_remembered(self, client: BucketClient, held: Position, head: Head) -> bool:
        from bucketlog.stored_log.trail import is_on_trail

        is_prefix = divergence.has_same_records(held, head) or await is_on_trail(client, head, held)
        if is_prefix is False:
            raise divergence.other_history(held)
        if is_prefix is None:
            divergence.require_known_forks(held, head)
        return bool(is_prefix)

    async def keep_copy(self) -> None:
        path = await self._client.env.offload(self._local.keep)
        logger.warning(
            "This checkout is too old to compare with the log, so its records are kept in %s before it catches up. "
            "Unless the bucket has lost writes, you can delete that folder.",
            path,
        )

    async def _find_damage(self) -> Corrupt | None:
        checking = asyncio.create_task(self._client.env.offload(partial(self._local.check, True, recount=False)))
        try:
            beats = count()
            while not (await asyncio.wait([checking], timeout=_CHECK_BEAT_S))[0]:
                self._client.note_progress(f"check {next(beats)}")  # on a large copy it outlasts any timeout
            checking.result()
        except Corrupt as error:
            return error
        finally:
            checking.cancel()
        return None

    @property
    def _cost_per_log_byte(self) -> int:
        is_beside = self._client.distance_s <= _BESIDE_S and self._client.latency_s <= _FULL_LINK_S
        return _REPLAY_COST_PER_BYTE if is_beside else 1

    def _replay_cost(self, held: Position, head: Head) -> float:
        """Of the log up to the newest snapshot. It is infinite if no replay can get there."""
        snapshots, routes = head.index.snapshots, Routes(head.index, {}, self._cost_per_log_byte)
        rewinds = {lineage.commit for lineage in head.index.lineages if lineage.cause == "rewind"}  # may be small
        resets = {snapshot.reset_commit for snapshot in snapshots if snapshot.position.round >= held.round}
        if resets - {0, *rewinds} or not routes.has_log_after(held):
            return math.inf
        return routes.replay_cost(held, snapshots[-1].position)

    async def _replay(self, held: Position, head: Head, confirmation: Confirmation, proof: Proof) -> bool:
        """False on meeting a reset that only a restore can pass."""
        rounds = read_rounds(self._objects, head, held.round, after_bytes=held.log_bytes)
        async with aclosing(rounds) as batches:
            async for frames in batches:
                divergence.require_follows(held, frames[0])
                if any(frame.needs_snapshot for frame in frames):
                    return False
                await self.apply(frames, held.store_id, confirmation)
                proof.proved.add(held := frames[-1].position(held.store_id))
        return True
