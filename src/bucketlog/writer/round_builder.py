"""Builds the next version of `head` from proposals."""

from collections.abc import Sequence

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.local.copy import LocalCopy, LocalView
from bucketlog.protocol import names
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.proposals import Proposal
from bucketlog.tasks import Signal
from bucketlog.writer.attachments import Attachments, Prepared, ReadAhead
from bucketlog.writer.sealing import Sealer

_MOST_PROPOSALS = 2000
_MOST_INLINE_BYTES = 1 << 20
_MOST_ATTACHED_BYTES = 32 << 20


class RoundBuilder:
    def __init__(self, client: BucketClient, local: LocalCopy, store_id: bytes, progressed: Signal) -> None:
        self._client = client
        self._local = local
        self._is_checked = False
        self.attachments = Attachments(client, local, store_id, progressed)
        self.sealer = Sealer(client)

    def build(
        self,
        head: Head,
        view: LocalView,
        offered: list[Proposal],
        prepared: dict[str, Prepared],
        recent: RecentRounds,
        combining: CombinerInfo,
    ) -> tuple[Head, dict[str, bytes]]:
        """The next head, and the attachments that its round needs. `view` must be at `head`'s position."""
        if not self._is_checked:
            self._local.check_digests()  # records that no commit holds must never be published
            self._is_checked = True
        for attachment in prepared.values():
            attachment.advance(self._local, head.position)
        judge = Judge(ReadAhead(view, prepared.values()) if prepared else view, head.position)
        attached = {key: attachment.writes for key, attachment in prepared.items()}
        draft, index = judge.build(offered, recent, self.sealer.index_of(head), attached)
        credible_time = self._client.clock.credible(head.position.time)  # a wrong one would stick in every later round
        frame = draft.frame(replace(head.position, time=credible_time), self._client.fine_time())
        payloads = {key: prepared[key].payload for key in frame.attachment_keys()}
        index = replace(index, attached_bytes=index.attached_bytes + sum(map(len, payloads.values())))
        return head.then(frame, index, combining, self._client.env.tuning), payloads

    def select(self, proposals: Sequence[Proposal], floor: int) -> tuple[list[Proposal], dict[str, Prepared]]:
        """The proposals for the next round. Those that are not ready, or do not fit, wait for a later one."""
        self.attachments.keep_only(proposal.request.attachment for proposal in proposals if proposal.request)
        offered: list[Proposal] = []
        prepared: dict[str, Prepared] = {}
        inline_bytes = attached_bytes = 0
        for proposal in proposals[:_MOST_PROPOSALS]:
            if request := proposal.request:
                if request.attachment and names.named_from(request.attachment, floor):
                    attachment = self.attachments.prepared(request.attachment)
                    if attachment is None or attached_bytes > _MOST_ATTACHED_BYTES:
                        continue
                    prepared[request.attachment] = attachment
                    attached_bytes += len(attachment.payload)
                inline_bytes += request.size()
            offered.append(proposal)
            if inline_bytes > _MOST_INLINE_BYTES:
                break
        return offered, prepared

    async def close(self) -> None:
        self.attachments.keep_only([])
        await self.sealer.close()
