"""Turns proposals into one round, judging each at its own place in the order."""

from collections.abc import Iterable, Mapping
from itertools import repeat

from bucketlog.protocol import names
from bucketlog.protocol.frames import Draft, Frame, Note, Verdict
from bucketlog.protocol.index import Index
from bucketlog.protocol.numbers import add_numbers
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Expectation, Proposal, RangeCheck, Request, window_of
from bucketlog.protocol.records import Entry, State, Writes, digest_bytes, record_hash

Refusal = tuple[Verdict, bytes | None]


class RecentRounds:
    """The ids decided in a run of rounds that ends at the judge's position."""

    def __init__(self, start: Position) -> None:
        self.last_round = start.round
        self._rounds: dict[int, tuple[bytes, list[bytes]]] = {start.round: (start.chain, [])}
        self._decided: set[bytes] = set()

    @classmethod
    def of(cls, frames: list[Frame], position: Position) -> "RecentRounds":
        """`frames` are consecutive and end at `position`."""
        recent = cls(position)
        if frames:
            recent._rounds = {frames[0].round - 1: (frames[0].previous, [])}
            recent.extend(frames, keep_rounds=len(frames))
        return recent

    def extend(self, frames: Iterable[Frame], keep_rounds: int) -> None:
        for frame in frames:
            ids = frame.ids()
            self._rounds[frame.round] = frame.chain, ids
            self._decided.update(ids)
            self.last_round = frame.round
        while len(self._rounds) > keep_rounds + 1:
            self._decided.difference_update(self._rounds.pop(next(iter(self._rounds)))[1])

    def has_decided(self, id: bytes) -> bool:
        return id in self._decided

    def proves_undecided(self, proposal: Proposal) -> bool:
        """The writer vouches for the log up to a round that we hold too, and we for the rest."""
        seen = self._rounds.get(proposal.seen_round)
        return seen is not None and seen[0] == proposal.seen_chain and proposal.id not in self._decided


class Judge:
    """`state` must be the records at exactly `position`, the position of the head that will be replaced."""

    def __init__(self, state: State, position: Position) -> None:
        self._state = state
        self._position = position
        self._written: dict[bytes, Entry | None] = {}
        self._digest = int.from_bytes(position.digest)

    def refusal(self, request: Request) -> Refusal | None:
        """Why the request's preconditions fail now, if they do."""
        for verdict, expectations in (Verdict.LEASE_LOST, request.fences), (Verdict.CONFLICT, request.expect):
            if (key := self._first_unmet(expectations)) is not None:
                return verdict, key
        if request.lineage != self._position.lineage:
            return Verdict.OLD_LINEAGE, None
        if request.last_round is not None and self._position.round >= request.last_round:
            return Verdict.TOO_LATE, None
        for check in request.ranges:
            if not self._is_unchanged(check):
                return Verdict.CONFLICT, check.start
        return None

    def build(
        self, proposals: Iterable[Proposal], recent: RecentRounds, index: Index, attached: Mapping[str, Writes]
    ) -> tuple[Draft, Index]:
        """Decide the proposals that can be decided here; the rest are left out, with no receipt."""
        draft = Draft(self._position.lineage, self._position.commit)
        taken: set[bytes] = set()
        for proposal in proposals:
            id, request = proposal.id, proposal.request
            if id in taken or self._position.round + 1 not in window_of(id) or not recent.proves_undecided(proposal):
                continue
            taken.add(id)
            if request is None:
                draft.decide(id, Verdict.CANCELLED, Note())
            elif refusal := self.refusal(request):
                draft.decide(id, refusal[0], Note(key=refusal[1]))
            elif request.edit is not None:
                edited = request.edit.apply(index, self._position)
                index = edited or index
                draft.decide(id, Verdict.EDITED if edited else Verdict.CONFLICT, Note(proposal.author))
            elif request.attachment and not names.named_from(request.attachment, index.floor):
                draft.decide(id, Verdict.COLLECTED, Note())
            else:
                self._commit(draft, proposal, request, attached)
        draft.digest = digest_bytes(self._digest)
        return draft, index

    def _commit(self, draft: Draft, proposal: Proposal, request: Request, attached: Mapping[str, Writes]) -> None:
        keys, values = list(request.writes.keys), list(request.writes.values)
        for key, amount in request.adds:
            entry = self._get(key)
            total = add_numbers(entry[0] if entry else b"0", amount)
            if total is None:
                draft.decide(proposal.id, Verdict.NOT_A_NUMBER, Note(key=key))
                return
            keys.append(key)
            values.append(total)
        draft.decide(proposal.id, Verdict.COMMITTED, Note(proposal.author, request.message, request.attachment))
        if request.attachment:
            writes = attached[request.attachment]
            self._apply(writes.keys, writes.values, draft.commit)
            draft.attached_changes += len(writes.keys)
        self._apply(keys, values, draft.commit)
        draft.changes.extend(keys, values, repeat(draft.commit, len(keys)))

    def _apply(self, keys: list[bytes], values: list[bytes | None], commit: int) -> None:
        for key, value in zip(keys, values, strict=True):
            if old := self._get(key):
                self._digest -= record_hash(key, *old)
            if value is None:
                self._written[key] = None
            else:
                self._written[key] = value, commit
                self._digest += record_hash(key, value, commit)

    def _get(self, key: bytes) -> Entry | None:
        return self._written[key] if key in self._written else self._state.get(key)

    def _first_unmet(self, expectations: list[Expectation]) -> bytes | None:
        for key, version in expectations:
            entry = self._get(key)
            if (entry[1] if entry else 0) != version:
                return key
        return None

    def _is_unchanged(self, check: RangeCheck) -> bool:
        if any(entry and check.start <= key < check.end for key, entry in self._written.items()):
            return False
        count = 0
        for key, _, version in self._state.scan(check.start, check.end):
            if key not in self._written:
                if version > check.commit:
                    return False
                count += 1
        return count == check.count
