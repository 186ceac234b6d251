"""The PUT of `head`: makes one round of this process's writes and others' proposals."""

from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Hint, Stored
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt, Error
from bucketlog.local.copy import LocalCopy
from bucketlog.local.holding import Miss
from bucketlog.places.residence import require_format
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.proposals import Proposal
from bucketlog.replica.log import Log
from bucketlog.replica.replica import ConfirmSwap
from bucketlog.tasks import Children, Flag
from bucketlog.writer.call.pending import PendingWrites, SendGuard, SyncNotes, Write
from bucketlog.writer.policy.timing import is_calm
from bucketlog.writer.policy.vocabulary import RequestResult, Swap
from bucketlog.writer.round.builder import Agenda, RoundBuilder

_SEAL_WAIT_S = 0.5
_FETCH_WAIT_S = 1.0
_SLOW_SYNC_S = 0.1
_STRANDED_TURN_MS = 2000
_UNUSED_TURN_REST_S = 20.0
_CROWDED_SEAL_FACTOR = 8


class SwapResult(NamedTuple):
    ending: RequestResult
    offered: list[Proposal] = []  # noqa: RUF012


class Rounds:
    """This process's tries at replacing `head`."""

    def __init__(
        self,
        client: BucketClient,
        local: LocalCopy,
        log: Log,
        pending: PendingWrites,
        work: Flag,
        sync_notes: SyncNotes,
        on_swapped: Callable[[CombinerInfo], None],
    ) -> None:
        self._client, self._env = client, client.env
        self._local = local
        self._log, self._replica = log, log.replica
        self._pending, self._sync_notes, self._on_swapped = pending, sync_notes, on_swapped
        self.builder = RoundBuilder(client, local, log, work)
        self._large_round = -1  # the last that this process made for a large write
        self._work, self.syncs = work, Children()
        self._synced_ids: set[bytes] = set()
        self._is_disk_slow = False
        self._last_turn = b"", 0.0  # the stranded proposal that it was given to, and when
        self._unreplaced_etag = ""  # of the head that the last failed swap named
        self.large_round_s = 0.0  # how long the last large write's round took to build and send

    async def prepare(self, head: Head, may_be_last: bool, checks: AsyncExitStack) -> None:
        """All that may have to be waited for. A process that is about to end first sees to the sealing."""
        await self._replica.residence.examine(head.index)
        require_format(self._client.bucket, head)  # a round would upgrade the store
        await self._log.confirmer.before_swap(head, checks)
        tuning, sealer = self._env.tuning, self.builder.sealer
        is_crowded = head.combining.crowd >= tuning.upkeep_crowd
        sealer.start_if_due(head, tuning.seal_bytes * (_CROWDED_SEAL_FACTOR if is_crowded else 1))
        if self._client.batch_bytes < tuning.inline_max_bytes:
            await sealer.catch_up(head, tuning.seal_bytes)
        elif may_be_last:
            await sealer.wait(_SEAL_WAIT_S)
        if large_write := next((write for write in self._pending.unheld() if write.is_large), None):
            try:
                if large_write.large and large_write.large.at.round < head.position.round:
                    await large_write.large.advance(self._log, head.position)
            except Error as error:
                self._abandon(large_write, error)
        if self._local.keep_prefixes is not None and not head.combining.combiner:
            await self._wait_for_old_records()
        await self.builder.preparations.catch_up(head.position)

    async def _wait_for_old_records(self) -> None:
        """A lone writer has nothing else to do until one of its writes can be judged."""
        old_records, view = self.builder.old_records, self._local.view()
        requests = [None if write.is_large else write.request for write in self._pending.unheld()]
        are_ready = [request is None or old_records.are_held(view, request) for request in requests]
        if are_ready and not any(are_ready):
            await old_records.fetched.wait(_FETCH_WAIT_S)

    async def make(
        self, head: Head, etag: str, posted: list[Proposal], recent: RecentRounds, swap: Swap, expires: float
    ) -> SwapResult:
        """Try for the round after `head`. `expires` is when the first of the `posted` does."""
        began_at, at, view = self._env.now(), head.position, self._local.view()
        writes, syncs_aside = self._pending.ready(at), self._is_disk_slow and bool(posted or head.combining.combiner)
        if syncs_aside:
            writes = self._already_synced(writes)
        for write in writes:
            write.anchor_first = False
        agenda, large_write = self._agenda(head, writes, posted)
        if view.position != at or (agenda.large and agenda.large.at != at):  # another process has moved the copy on
            return SwapResult(RequestResult.OUTDATED)
        if not (agenda.proposals or swap.even_if_empty):
            return SwapResult(RequestResult.HELD_BACK)
        info = _with_turn_for_unserved(_info(head, agenda, swap), head, posted, agenda)
        if stranded := None if info.guest else self._stranded(posted, info):
            info = replace(info, guest=stranded.writer, extra_ms=info.extra_ms + _STRANDED_TURN_MS)
        try:
            new_head, attachments = self.builder.build(head, view, agenda, recent, info)
        except Miss as miss:
            self.builder.old_records.fetch(miss)
            return SwapResult(RequestResult.HELD_BACK)
        except Error as error:
            if large_write is None:
                raise
            self._abandon(large_write, error)
            return SwapResult(RequestResult.OUTDATED)
        if not (agenda.proposals or swap.even_if_empty):  # each follows a write that is undecided
            return SwapResult(RequestResult.HELD_BACK)
        ids = {proposal.id for proposal in agenda.proposals} if writes else ()
        send_guard = SendGuard([write for write in writes if write.id in ids], new_head.position.round)
        built = self._env.moment()
        if not syncs_aside:
            await send_guard.wait_for_notes(self._sync)

        def may_send() -> bool:
            """It is asked once the request is signed. After a pause, its own writes may have been given up too."""
            is_fresh = self._env.age_s(built) < self._env.tuning.proposal_lifetime_s
            return is_fresh and self._client.time() < expires and send_guard.may_send()

        anchor_first = any(proposal.anchor_first for proposal in agenda.proposals)
        confirm: ConfirmSwap = partial(self._confirm_swap, anchor_first=anchor_first)
        if mirror := self._log.mirror.current():
            confirm = mirror.copying_with(confirm)
        reply = await self._replica.swap(new_head, etag, attachments, may_send, confirm)
        if large_write:
            self.large_round_s = self._env.now() - began_at
        if isinstance(reply, Stored):
            self._large_round = new_head.position.round if large_write else self._large_round
            if stranded:
                self._last_turn = stranded.id, self._env.now()
            return SwapResult(RequestResult.DONE, agenda.proposals)
        if reply.hint is Hint.UNSENT:
            send_guard.undo()
        has_no_winner, self._unreplaced_etag = etag == self._unreplaced_etag, etag
        if reply.hint is Hint.THROTTLED or (reply.hint is Hint.RACED and has_no_winner):
            return SwapResult(RequestResult.CONTENDED)
        return SwapResult(RequestResult.LOST if reply.hint is Hint.RACED else RequestResult.FAILED)

    async def _confirm_swap(self, head: Head, etag: str, sent: Moment, anchor_first: bool) -> None:
        self._on_swapped(head.combining)
        await self._log.confirmer.confirm_swap(head, etag, sent, anchor_first=anchor_first)

    def _already_synced(self, writes: list[Write]) -> list[Write]:
        """The rest wait for a later round, so that a slow disk holds up no other writer."""
        synced = [write for write in writes if write.id in self._synced_ids or not write.request]
        if len(synced) < len(writes):
            self.syncs.ensure(self._sync_aside)
        return synced

    async def _sync_aside(self) -> None:
        try:
            await self._sync()
        except Error:
            self._is_disk_slow = False  # so that the next round meets it
        self._work.set()

    async def _sync(self) -> None:
        ids, began_at = {write.id for write in self._pending.waiting()}, self._env.now()
        await self._sync_notes()
        if not ids <= self._synced_ids:
            self._synced_ids, self._is_disk_slow = ids, self._env.now() - began_at > _SLOW_SYNC_S

    def _stranded(self, posted: list[Proposal], info: CombinerInfo) -> Proposal | None:
        """One whose old records this process cannot fetch. Its writer may hold them, so it gets a round of its own."""
        old_records, now, (last_id, given_at) = self.builder.old_records, self._env.now(), self._last_turn
        if not is_calm(info.crowd) or now < old_records.fetching_since + _FETCH_WAIT_S + 4 * self._client.latency_s:
            return None
        if now < given_at + _UNUSED_TURN_REST_S and any(proposal.id == last_id for proposal in posted):
            return None  # each turn holds up everyone else
        view = self._local.view()
        unjudged = [each for each in posted if each.request and not old_records.are_held(view, each.request)]
        return self._env.random.choice(unjudged) if unjudged else None

    def _agenda(self, head: Head, writes: list[Write], posted: list[Proposal]) -> tuple[Agenda, Write | None]:
        """With the large write that has the round to itself, if one does."""
        at, large_write = head.position, next((write for write in writes if write.is_large), None)
        if large_write is None or self._large_round == at.round:  # between two large rounds, everyone else gets one
            own = [self._pending.proposal(write, at) for write in writes if not write.is_large]
            if (agenda := self.builder.select(own + posted, head.index.floor)).proposals or large_write is None:
                return agenda, None
        return Agenda([self._pending.proposal(large_write, at)], large=large_write.large), large_write

    def _abandon(self, large_write: Write, error: Error) -> None:
        """A large write's trouble is its own."""
        if isinstance(error, Corrupt):
            raise error
        large_write.withdraw(error)


def _with_turn_for_unserved(info: CombinerInfo, head: Head, posted: list[Proposal], agenda: Agenda) -> CombinerInfo:
    """A round made without the role may be this process's last, and a large commit takes longer than that to fetch."""
    keeps_role = info.combiner and info.combiner == head.combining.combiner
    for proposal in () if keeps_role or info.guest else posted:
        if proposal.request and proposal.request.forejudged and proposal not in agenda.proposals:
            return replace(info, guest=proposal.writer, extra_ms=proposal.request.forejudged.turn_ms)
    return info


def _info(head: Head, agenda: Agenda, swap: Swap) -> CombinerInfo:
    if not (agenda.large or agenda.forejudged):
        return swap.info
    if agenda.large and agenda.large.keeps_turn and head.combining.guest:
        return head.combining
    absorb_ms = round(1000 * agenda.absorb_s)  # or the combiner would be deposed by others who are no quicker
    return replace(swap.info, extra_ms=swap.info.extra_ms + absorb_ms) if swap.info.combiner else swap.info
