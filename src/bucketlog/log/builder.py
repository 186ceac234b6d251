"""Builds the next version of `head` from proposals."""

from collections.abc import Sequence

from msgspec.structs import replace

from bucketlog.local.copy import LocalCopy, View
from bucketlog.log.attachments import Attachments, Prepared, ReadAhead
from bucketlog.log.remote import Remote
from bucketlog.log.sealing import Sealer
from bucketlog.log.signals import Signal
from bucketlog.protocol import names
from bucketlog.protocol.head import Head, Traffic
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.proposals import Proposal

_MOST_PROPOSALS = 2000
_MOST_INLINE_BYTES = 1 << 20
_MOST_ATTACHED_BYTES = 32 << 20


class RoundBuilder:
    def __init__(self, remote: Remote, local: LocalCopy, store_id: bytes, progressed: Signal) -> None:
        self._remote = remote
        self._local = local
        self._is_checked = False
        self.attachments = Attachments(remote, local, store_id, progressed)
        self.sealer = Sealer(remote)

    def build(
        self,
        head: Head,
        view: View,
        offered: list[Proposal],
        prepared: dict[str, Prepared],
        recent: RecentRounds,
        traffic: Traffic,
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
        credible_time = self._remote.clock.credible(head.position.time)  # a wrong one would stick in every later round
        frame = draft.frame(replace(head.position, time=credible_time), self._remote.fine_time())
        payloads = {key: prepared[key].payload for key in frame.attachment_keys()}
        index = replace(index, attached_bytes=index.attached_bytes + sum(map(len, payloads.values())))
        return head.then(frame, index, traffic, self._remote.env.tuning), payloads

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
