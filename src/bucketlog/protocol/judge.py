"""Turns proposals into one round, judging each at its own place in the order."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import islice, repeat

from bucketlog.protocol import names
from bucketlog.protocol.frames import Draft, Frame, Note, Verdict
from bucketlog.protocol.index import Index
from bucketlog.protocol.json_text import merge_patch
from bucketlog.protocol.numbers import add_numbers, compare_numbers
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Expectation, Proposal, RangeCheck, Request, window_of
from bucketlog.protocol.records import MAX_VALUE_BYTES, Entry, State, Writes, digest_bytes, prefix_end, record_hash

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

    @property
    def first_round(self) -> int:
        return next(iter(self._rounds))

    def leads_to(self, frame: Frame) -> bool:
        return frame.round == self.last_round + 1 and frame.previous == self._rounds[self.last_round][0]

    def has_decided(self, id: bytes) -> bool:
        return id in self._decided

    def proves_undecided(self, proposal: Proposal) -> bool:
        """The writer vouches for the log up to a round that we hold too, and we for the rest."""
        seen = self._rounds.get(proposal.seen_round)
        return seen is not None and seen[0] == proposal.seen_chain and proposal.id not in self._decided


def derive(
    request: Request, before: Callable[[bytes], bytes | None], written: Mapping[bytes, bytes | None]
) -> tuple[dict[bytes, bytes | None], list[Refusal]]:
    """What its adds and patches come to, and every key at which they or its bounds fail.

    `before` gives a value as it was before the request, and `written` its puts and deletes.
    """
    derived: dict[bytes, bytes | None] = {}
    failures: list[Refusal] = []
    prefixes = tuple(request.prefixes)

    def old(key: bytes) -> bytes | None:
        return None if key.startswith(prefixes) else before(key)

    for key, amount in request.adds:
        derived[key] = add_numbers(old(key) or b"0", amount)
        if derived[key] is None:
            failures.append((Verdict.NOT_A_NUMBER, key))
    for key, patch in request.patches:
        derived[key] = patched = merge_patch(old(key) or b"null", patch)
        if len(patched) > MAX_VALUE_BYTES:
            failures.append((Verdict.CONFLICT, key))
    after = {**written, **derived} if request.at_least or request.at_most else {}
    for wrong_side, bounds in (-1, request.at_least), (1, request.at_most):
        for key, bound in bounds:
            side = compare_numbers((after[key] if key in after else old(key)) or b"0", bound)
            if side is None or side == wrong_side:
                failures.append((Verdict.CONFLICT if side else Verdict.NOT_A_NUMBER, key))
    return derived, failures


class Judge:
    """`state` must be the records at exactly `position`, the position of the head that will be replaced."""

    def __init__(self, state: State, position: Position, most_prefixed: int = 10_000) -> None:
        self._state = state
        self._position = position
        self._most_prefixed = most_prefixed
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
            if not self.is_unchanged(check):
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
        uploaded = attached[request.attachment] if request.attachment else Writes()
        if request.derives_changes():
            written = dict(zip(uploaded.keys + keys, uploaded.values + values, strict=True))
            derived, failures = derive(request, self._value, written)
            doomed = list(islice(self._keys_under(request.prefixes), self._most_prefixed + 1))
            if len(doomed) > self._most_prefixed:  # others would wait: its writer will judge it ahead
                failures.insert(0, (Verdict.TOO_LATE, None))
            if failures:
                draft.decide(proposal.id, failures[0][0], Note(key=failures[0][1]))
                return
            derived = {key: None for key in doomed if key not in written} | derived
            keys += derived
            values += derived.values()
        outline = AttachmentOutline.of(uploaded) if request.attachment else None
        note = Note(proposal.author, request.message, request.attachment, outline=outline)
        draft.decide(proposal.id, Verdict.COMMITTED, note)
        self._apply(uploaded.keys + keys, uploaded.values + values, draft.commit)
        draft.attached_changes += len(uploaded.keys)
        draft.changes.extend(keys, values, repeat(draft.commit, len(keys)))

    def _keys_under(self, prefixes: list[bytes]) -> Iterator[bytes]:
        for prefix in prefixes:
            yield from (key for key, _, _ in self._state.scan(prefix, prefix_end(prefix)) if key not in self._written)
            yield from (key for key, entry in self._written.items() if entry and key.startswith(prefix))

    def _value(self, key: bytes) -> bytes | None:
        entry = self._get(key)
        return entry[0] if entry else None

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

    def is_unchanged(self, check: RangeCheck) -> bool:
        if any(entry and check.start <= key < check.end for key, entry in self._written.items()):
            return False
        count = 0
        for key, _, version in self._state.scan(check.start, check.end):
            if key not in self._written:
                if version > check.commit:
                    return False
                count += 1
        return count == check.count
