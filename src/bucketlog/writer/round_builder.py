"""Builds the next version of `head` from proposals."""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.local.copy import LocalCopy, LocalView
from bucketlog.protocol import names
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.proposals import Proposal
from bucketlog.replica.replica import Replica
from bucketlog.tasks import Signal
from bucketlog.writer.large import LargeWrite, Preparations, Prepared
from bucketlog.writer.right_of_way import RightOfWay
from bucketlog.writer.sealing import Sealer

_MOST_PROPOSALS = 2000
_MOST_KEYS = 20_000
_MOST_INLINE_BYTES = 1 << 20
_MOST_ATTACHED_BYTES = 32 << 20


class Agenda(Struct):
    """What one round is to decide."""

    proposals: list[Proposal] = []
    prepared: dict[str, Prepared] = {}  # by attachment
    large: LargeWrite | None = None  # then it has the only proposal


class RoundBuilder:
    """Chooses the proposals for a round, and has them judged against the local copy."""

    def __init__(self, client: BucketClient, local: LocalCopy, replica: Replica, progressed: Signal) -> None:
        self._client = client
        self._tuning = client.env.tuning
        self._local = local
        self._residence = replica.residence
        self._is_checked = False
        self.preparations = Preparations(client, local, replica, progressed)
        self._right_of_way = RightOfWay()
        self.sealer = Sealer(client)

    def select(self, proposals: Sequence[Proposal], floor: int) -> Agenda:
        """Those that are not ready, or do not fit, wait for a later round."""
        self.preparations.keep_only(proposal.id for proposal in proposals if proposal.request)
        agenda = Agenda()
        keys = inline_bytes = attached_bytes = 0
        for proposal in self._right_of_way.passing(
            proposals[:_MOST_PROPOSALS], self._local.view(), self._client.fine_time()
        ):
            request = proposal.request
            if request and (not request.attachment or names.named_from(request.attachment, floor)):
                if (key_count := request.key_count()) > self._tuning.large_keys or request.attachment:
                    prepared = self.preparations.prepared(proposal.id, request)
                    if prepared is None or attached_bytes > _MOST_ATTACHED_BYTES:
                        continue
                    if prepared.large:
                        return Agenda([proposal], large=prepared.large)
                    agenda.prepared[request.attachment] = prepared
                    attached_bytes += len(prepared.payload)
                    keys += len(prepared.writes.keys)
                keys += key_count
                inline_bytes += request.size()
            agenda.proposals.append(proposal)
            if inline_bytes > _MOST_INLINE_BYTES or keys > _MOST_KEYS:
                break
        return agenda

    def build(
        self, head: Head, view: LocalView, agenda: Agenda, recent: RecentRounds, combining: CombinerInfo
    ) -> tuple[Head, dict[str, bytes]]:
        """The next head, and the attachments that its round needs. `view` must be at `head`'s position."""
        if not self._is_checked:
            self._local.check_digests()  # records that no commit holds must never be published
            self._is_checked = True
        index = self._residence.admit(self.sealer.index_of(head))
        if agenda.large:
            draft, index = agenda.large.draft(agenda.proposals[0], view, recent, index)
            payloads = agenda.large.payloads
        else:
            attached = {key: prepared.writes for key, prepared in agenda.prepared.items()}
            judge = Judge(view, head.position, most_prefixed=self._tuning.large_keys)
            draft, index = judge.build(agenda.proposals, recent, index, attached)
            payloads = {key: prepared.payload for key, prepared in agenda.prepared.items()}
        credible_time = self._client.clock.credible(head.position.time)  # a wrong one would stick in every later round
        frame = draft.frame(replace(head.position, time=credible_time), self._client.fine_time())
        payloads = {key: payloads[key] for key in frame.attachment_keys()}
        index = replace(index, attached_bytes=index.attached_bytes + sum(map(len, payloads.values())))
        return head.then(frame, index, combining, self._tuning), payloads

    async def close(self) -> None:
        self.preparations.keep_only([])
        await self.sealer.close()
