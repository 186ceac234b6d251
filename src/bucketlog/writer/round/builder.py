"""Builds the next version of `head` from proposals."""

from collections.abc import Collection, Sequence

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.local.copy import LocalCopy, LocalView
from bucketlog.protocol import names
from bucketlog.protocol.budget import Budget
from bucketlog.protocol.forejudge import Forejudgement
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.mirroring import MIRROR_KEY, Mirroring
from bucketlog.protocol.polling import POLLING_KEY, Polling
from bucketlog.protocol.proposals import Post, Proposal, Request, Turn
from bucketlog.protocol.records import Entry, State
from bucketlog.replica.log import Log
from bucketlog.tasks import Flag
from bucketlog.writer.call.large import LargeWrite, absorb_s
from bucketlog.writer.policy.timing import is_calm
from bucketlog.writer.round.old_records import OldRecords
from bucketlog.writer.round.preparations import Preparations, Prepared
from bucketlog.writer.round.read_ahead import ReadAhead
from bucketlog.writer.round.right_of_way import RightOfWay
from bucketlog.writer.round.sealing import Sealer
from bucketlog.writer.round.section_keeper import SectionKeeper

_MOST_PROPOSALS = 2000
_MOST_AHEAD = 8
_MOST_INLINE_BYTES = 1 << 20
_MOST_ATTACHED_BYTES = 32 << 20


class Agenda(Struct):
    """What one round is to decide. Building it takes out the proposals that its budget did not reach."""

    proposals: list[Proposal] = []
    prepared: dict[str, Prepared] = {}  # by attachment
    forejudged: dict[bytes, Forejudgement] = {}  # by proposal
    large: LargeWrite | None = None  # then it has the only proposal

    @property
    def absorb_s(self) -> float:
        """How long others may need to take its round in."""
        return self.large.absorb_s if self.large else absorb_s(self.forejudged_keys, 0)

    @property
    def forejudged_keys(self) -> int:
        return sum(len(judgement.results) for judgement in self.forejudged.values())


class RoundBuilder:
    """Chooses the proposals for a round, and has them judged against the local copy."""

    def __init__(self, client: BucketClient, local: LocalCopy, log: Log, progressed: Flag) -> None:
        self._client = client
        self._tuning = client.env.tuning
        self._local, self._replica = local, log.replica
        self._budget = Budget.of(self._tuning)
        self._is_checked = False
        self._ahead: ReadAhead | None = None
        self._built: tuple[bytes, bytes, dict[bytes, Entry | None]] | None = None  # chains before and after
        self.preparations = Preparations(client, log, progressed)
        self.old_records = OldRecords(client.env, log.fetcher, self._budget, progressed)
        self._right_of_way = RightOfWay()
        self._offered: Sequence[Proposal] = ()
        self._rounds_waited: dict[bytes, int] = {}  # by writer, since it was last served
        self.sealer = Sealer(client)
        self.sections = SectionKeeper(self._tuning)

    def select(self, proposals: Sequence[Proposal], floor: int) -> Agenda:
        """Those that are not ready, or do not fit, wait for a later round. Whoever has waited longest goes first."""
        self.preparations.keep_only(proposal.id for proposal in proposals if proposal.request)
        if waited := self._rounds_waited:
            proposals = sorted(proposals, key=lambda proposal: -waited.get(proposal.writer, 0))
        agenda, self._offered = Agenda(), proposals
        inline_bytes = attached_bytes = 0
        most_inline_bytes = min(_MOST_INLINE_BYTES, self._client.batch_bytes)

        def needs_preparing(request: Request) -> bool:
            """The judge refuses one whose objects may have been collected."""
            is_packed = bool(request.attachment or request.forejudged)
            return is_packed and all(names.named_from(key, floor) for key in request.objects())

        def unnamed_keys(proposal: Proposal) -> Collection[bytes]:
            request = proposal.request
            prepared = request and needs_preparing(request) and self.preparations.prepared(proposal.id, request)
            return prepared.keys if prepared else ()

        view, now = self._local.view(), self._client.clock.fine_time()

        def can_be_judged(proposal: Proposal) -> bool:
            request = proposal.request
            prepared = request and needs_preparing(request) and self.preparations.prepared(proposal.id, request)
            keys = () if not prepared else prepared.large.judgement.open_keys if prepared.large else prepared.keys
            return request is None or self.old_records.are_held(view, request, keys)

        proposals, left_out = proposals[:_MOST_PROPOSALS], set[bytes]()
        judgeable = proposals if view.is_whole else list(filter(can_be_judged, proposals))
        passing = set(map(id, self._right_of_way.passing(judgeable, view, now, unnamed_keys)))
        for proposal in proposals:
            is_held = id(proposal) not in passing or proposal.follows in left_out
            left_out.add(proposal.id)
            if request := proposal.request:
                prepared = None
                if (request.attachment or request.forejudged) and needs_preparing(request):
                    if (prepared := self.preparations.prepared(proposal.id, request)) is None:
                        continue
                    is_held |= attached_bytes > _MOST_ATTACHED_BYTES
                if is_held:
                    continue
                if prepared:
                    if large := prepared.large:
                        keys = agenda.forejudged_keys + len(prepared.keys)  # which every writer must take in
                        if large.at != view.position or (agenda.forejudged and keys > self._budget.round.reads / 2):
                            continue
                        agenda.forejudged[proposal.id] = large.judgement
                    agenda.prepared[request.attachment] = prepared
                    attached_bytes += len(prepared.payload)
                inline_bytes += request.size()
            elif is_held:
                continue
            left_out.remove(proposal.id)
            agenda.proposals.append(proposal)
            if inline_bytes > most_inline_bytes:
                break
        return agenda

    def build(
        self, head: Head, view: LocalView, agenda: Agenda, recent: RecentRounds, combining: CombinerInfo
    ) -> tuple[Head, dict[str, bytes]]:
        """The next head, and the attachments that its round needs. `view` must be at `head`'s position."""
        if not self._is_checked:
            self._local.check_digests()  # records that no commit holds must never be published
            self._is_checked = True
        index = self.sealer.index_of(head)
        if agenda.large:
            draft, index = agenda.large.draft(agenda.proposals[0], view, recent, index)
            payloads = agenda.large.payloads
        else:
            attached = {key: prepared.writes for key, prepared in agenda.prepared.items()}
            remainders = {id: judgement.remainder for id, judgement in agenda.forejudged.items()}
            judge = Judge(self._records(view, combining), head.position, self._budget, remainders)
            draft, index = judge.build(agenda.proposals, recent, index, attached)
            self._note_served(agenda, judge.put_off)
            payloads = {key: prepared.payload for key, prepared in agenda.prepared.items()}
        credible_time = self._client.clock.credible(head.position.time)  # a wrong one would stick in every later round
        after = replace(head.position, time=credible_time)
        _, made_by = self._client.clock.widest_bounds()
        time, delay_s = self._client.clock.fine_time(), head.delay_s(self._replica.head_stored_at())
        frame = draft.frame(after, time, made_by, delay_s)
        is_read_ahead = self._ahead and not (agenda.large or agenda.forejudged)
        self._built = (head.position.chain, frame.chain, judge.written) if is_read_ahead else None
        payloads = {key: payloads[key] for key in frame.attachment_keys()}
        index = replace(index, attached_bytes=index.attached_bytes + sum(map(len, payloads.values())))
        is_kept = index.collected == head.index.collected  # or the names in access logs would outlive an erasure
        name_key = (is_kept and head.combining.name_key) or self._client.env.secret_bytes(16)
        combining = replace(combining, name_key=name_key if combining.combiner or combining.crowd else b"")
        changed = draft.changes.last_of(POLLING_KEY)
        polling = Polling.decode(changed[0]) if changed else Polling.of(view)
        changed = draft.changes.last_of(MIRROR_KEY)
        mirroring = Mirroring.decode(changed[0]) if changed else Mirroring.of(view)
        mirror = mirroring.info(frame.lineage, index.home, polling, self._tuning)
        head = replace(head, pace_ms=polling.pace_ms(self._tuning), mirror=mirror)
        tuning = self._tuning
        if (batch_bytes := self._client.batch_bytes) < tuning.inline_max_bytes:
            tuning = replace(tuning, inline_max_bytes=int(batch_bytes))
            if head.origins and head.origins[1] - head.origins[0] > batch_bytes:  # its next move is too far off
                head = replace(head, origins=None)
        layout = self.sections.after(head, frame, draft.changes, index, view, batch_bytes)
        head = head.then(frame, index, combining, tuning, layout.sections_end)
        return replace(head, sections=layout.encode(head.header())) if layout.sections_end else head, payloads

    def read_ahead(self, post: Post) -> None:
        for entry in post.entries[:_MOST_AHEAD]:
            self._read_ahead(entry)

    def get_ready(self, proposals: Sequence[Proposal], combining: CombinerInfo) -> None:
        """Reads ahead for a round that this process may soon have to make."""
        self._records(self._local.view(), combining)
        for proposal in proposals[:_MOST_PROPOSALS]:
            self._read_ahead(proposal)

    def _read_ahead(self, entry: Proposal | Turn) -> None:
        if self._ahead and isinstance(entry, Proposal) and entry.request:
            self._ahead.fetch(entry.request.writes.keys[:_MOST_AHEAD])

    def rest(self) -> None:
        """A view keeps its files, so none is held by a process that makes no rounds."""
        self._ahead = self._built = None

    def _records(self, view: LocalView, combining: CombinerInfo) -> State:
        ahead, built, chain = self._ahead, self._built, view.position.chain
        if is_calm(combining.crowd):
            self.rest()
            return view
        if ahead and built and built[:2] == (ahead.chain, chain):
            ahead.advance(chain, built[2])
        if not ahead or not ahead.serves(view):
            ahead = self._ahead = ReadAhead(view)
        ahead.view = view
        return ahead

    def _note_served(self, agenda: Agenda, put_off: list[Proposal]) -> None:
        if put_off:
            ids = {proposal.id for proposal in put_off}
            agenda.proposals = [proposal for proposal in agenda.proposals if proposal.id not in ids]
        left: set[bytes] = set()
        if len(agenda.proposals) < len(self._offered):
            left = {each.writer for each in self._offered} - {each.writer for each in agenda.proposals}
        self._rounds_waited = {writer: self._rounds_waited.get(writer, 0) + 1 for writer in left}

    async def close(self) -> None:
        self.preparations.keep_only([])
        await self.old_records.close()
        await self.sealer.close()
