"""Turns proposals into one round, judging each at its own place in the order."""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import islice, repeat
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from bucketlog.protocol import names
from bucketlog.protocol.budget import BYTES_PER_READ, READS_PER_SCAN, UNLIMITED, Budget, Overspent, decoding_cost
from bucketlog.protocol.features import FEATURES_KEY, unknown
from bucketlog.protocol.files import OUT_OF_REACH, changes_file
from bucketlog.protocol.frames import Draft, Frame, Note, Verdict
from bucketlog.protocol.index import Index
from bucketlog.protocol.json_text import merge_patch
from bucketlog.protocol.numbers import add_numbers, compare_numbers
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import (
    Expectation,
    Proposal,
    RangeCheck,
    Request,
    Turn,
    is_met,
    refusal_stands,
    window_of,
)
from bucketlog.protocol.records import (
    END,
    MAX_VALUE_BYTES,
    WRITE_RULES_KEY,
    Entry,
    Row,
    State,
    Writes,
    digest_bytes,
    prefix_end,
    record_hash,
)

if TYPE_CHECKING:
    from bucketlog.protocol.admission import Admission, Admissions

Refusal = tuple[Verdict, bytes | None]

_WINDOW_BYTES = 8  # an id starts with its window
_MOST_INSERTED = 2000  # into a sorted list, one by one


class RecentRounds:
    """The ids decided in a run of rounds that ends at the judge's position."""

    def __init__(self, start: Position) -> None:
        self.last_round = start.round
        self._rounds: dict[int, tuple[bytes, list[bytes]]] = {start.round: (start.chain, [])}
        self._decided: dict[bytes, int] = {}  # with the round
        self._verdicts: dict[int, bytes] = {}  # by round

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
            self._decided |= dict.fromkeys(ids, frame.round)
            self._verdicts[frame.round] = frame.verdicts()
            self.last_round = frame.round
        while len(self._rounds) > keep_rounds + 1:
            self._verdicts.pop(self.first_round, None)
            for id in self._rounds.pop(self.first_round)[1]:
                self._decided.pop(id, None)

    @property
    def first_round(self) -> int:
        return next(iter(self._rounds))

    def leads_to(self, frame: Frame) -> bool:
        return frame.round == self.last_round + 1 and frame.previous == self._rounds[self.last_round][0]

    def has_decided(self, id: bytes) -> bool:
        return id in self._decided

    def verdict_on(self, id: bytes) -> int | None:
        round = self._decided.get(id)
        return None if round is None else self._verdicts[round][self._rounds[round][1].index(id)]

    def round_deciding(self, id: bytes) -> int | None:
        return self._decided.get(id)

    def proves_undecided(self, proposal: Proposal | Turn) -> bool:
        """The writer vouches for the log up to a round that we hold too, and we for the rest."""
        return self.has_round(proposal.seen_round, proposal.seen_chain) and proposal.id not in self._decided

    def may_decide(self, proposal: Proposal | Turn) -> bool:
        """Only in a log that has all on which its writer may have based it."""
        ancestors = proposal.ancestors if isinstance(proposal, Proposal) else ()
        return self.proves_undecided(proposal) and (not ancestors or all(self._has_ancestor(*it) for it in ancestors))

    def has_round(self, round: int, chain: bytes) -> bool:
        held = self._rounds.get(round)
        return held is not None and held[0] == chain

    def chains(self, rounds: Iterable[int]) -> dict[int, bytes]:
        """Of those that it holds."""
        return {round: self._rounds[round][0] for round in rounds if round in self._rounds}

    def _has_ancestor(self, round: int, start_of_chain: bytes) -> bool:
        held = self._rounds.get(round)
        return held is not None and held[0].startswith(start_of_chain)


class Prefixes:
    """Finds the one that a key is under, however many there are."""

    def __init__(self, prefixes: Iterable[bytes]) -> None:
        self.outermost: list[bytes] = []
        for prefix in sorted(prefixes):
            if not (self.outermost and prefix.startswith(self.outermost[-1])):
                self.outermost.append(prefix)

    def over(self, key: bytes) -> bytes | None:
        at = bisect_right(self.outermost, key)
        return self.outermost[at - 1] if at and key.startswith(self.outermost[at - 1]) else None


def patched(target: bytes, patch: bytes) -> bytes | None:
    """By a JSON Merge Patch, or by one with edits of lists. None if one of those is no list. Raises `ValueError`."""
    if not patch.startswith(b"["):
        return merge_patch(target, patch)
    from bucketlog.protocol.list_edits import edited

    return edited(target, patch)


def unheld(condition: bytes, entry: Entry | None) -> Verdict | None:
    from bucketlog.protocol.conditions import holds

    try:
        return None if holds(condition, entry[0] if entry else None) else Verdict.UNMET
    except (ValueError, RecursionError):
        return Verdict.MALFORMED


def derive(
    request: Request, before: Callable[[bytes], bytes | None], written: Mapping[bytes, bytes | None]
) -> tuple[dict[bytes, bytes | None], list[Refusal]]:
    """What its adds and patches come to, and every key at which they or its bounds fail.

    `before` gives a value as it was before the request, and `written` its puts and deletes.
    """
    derived: dict[bytes, bytes | None] = {}
    failures: list[Refusal] = []
    prefixes = Prefixes(request.prefixes) if request.prefixes else None

    def old(key: bytes) -> bytes | None:
        return None if prefixes and prefixes.over(key) else before(key)

    for key, amount in request.adds:
        derived[key] = add_numbers(old(key) or b"0", amount)
        if derived[key] is None:
            failures.append((Verdict.NOT_A_NUMBER, key))
    for key, patch in request.patches:
        target = old(key) or b"null"
        try:
            derived[key] = result = patched(target, patch)
        except (ValueError, RecursionError):
            failures.append((Verdict.MALFORMED, key))
            continue
        if result is None:
            failures.append((Verdict.NOT_A_LIST, key))
        elif len(result) > MAX_VALUE_BYTES:
            failures.append((Verdict.CONFLICT, key))
        elif changes_file(target, result):
            failures.append((Verdict.MALFORMED, key))
    after = {**written, **derived} if request.at_least or request.at_most else {}
    for wrong_side, bounds in (-1, request.at_least), (1, request.at_most):
        for key, bound in bounds:
            side = compare_numbers((after[key] if key in after else old(key)) or b"0", bound)
            if side is None or side == wrong_side:
                failures.append((Verdict.CONFLICT if side else Verdict.NOT_A_NUMBER, key))
    return derived, failures


class Settled(NamedTuple):
    """What was found ahead of a commit's round, and still holds at its place there."""

    results: Mapping[bytes, bytes | None]
    inline: Writes  # those of them that its attachment lacks
    replaced_sum: int  # of their old records' terms in the digest
    content_sum: int
    outline: AttachmentOutline | None
    deleted: int  # for its note
    rewritten: int


class Remainder(NamedTuple):
    """What is left to judge of a request that was judged ahead."""

    request: Request
    attached: Writes
    refusal: Refusal | None
    settled: Settled
    rules: bytes  # the fingerprint of those that admitted what is settled
    breach: Refusal | None  # of those


# Takes the request, the keys that the round has written before it, and the records after those writes.
FindRemainder = Callable[[Request, Collection[bytes], Callable[[bytes], Entry | None]], Remainder]


class Judge:
    """`state` must be the records at exactly `position`, the position of the head that will be replaced.

    So must the judgements in `forejudged`, which are by proposal, have taken in the log up to exactly there.
    """

    def __init__(
        self,
        state: State,
        position: Position,
        budget: Budget | None = None,
        forejudged: Mapping[bytes, FindRemainder] | None = None,
    ) -> None:
        self._state = state
        self._position = position
        self._budget = budget or Budget()
        self._forejudged = forejudged or {}
        self.written: dict[bytes, Entry | None] = {}  # but for the last commit's settled results:
        self._unlisted: tuple[Settled, int] | None = None  # a million would take long to list, and for nobody
        self._expected: dict[bytes, Entry | None] = {}  # most are written next, or expected by others too
        self._sorted_written: list[bytes] = []  # as of the last scan
        self._rules: Entry | None = None  # their record before the round
        self._admissions: Admissions | None = None
        self._digest = int.from_bytes(position.digest)
        self._reads = self._bytes = 0  # what the round has cost,
        self._most_reads, self._most_bytes = UNLIMITED  # and where the request in hand must stop
        self.put_off: list[Proposal] = []  # for want of budget, or of the verdict that it follows

    def refusal(self, request: Request) -> Refusal | None:
        """Why the request's preconditions fail now, if they do."""
        if request.uses and unknown(request.uses):  # so that its writer makes the round
            return Verdict.TOO_COSTLY, None
        if request.later_terms:
            return Verdict.UNKNOWN_TERM, None
        if request.fences and (key := self._first_unmet(request.fences)) is not None:
            return Verdict.LEASE_LOST, key
        if request.expect and (key := self._first_unmet(request.expect)) is not None:
            return Verdict.CONFLICT, key
        if request.lineage != self._position.lineage:
            return Verdict.OLD_LINEAGE, None
        if request.last_round is not None and self._position.round >= request.last_round:
            return Verdict.TOO_LATE, None
        for check in request.ranges:
            if not self.is_unchanged(check):
                return Verdict.CONFLICT, check.start
        for key, condition in request.conditions:
            if verdict := unheld(condition, self._decoding(key, condition) if condition else self._get(key)):
                return verdict, key
        return None

    def build(
        self, proposals: Iterable[Proposal], recent: RecentRounds, index: Index, attached: Mapping[str, Writes]
    ) -> tuple[Draft, Index]:
        """Decide the proposals that can be decided here; the rest are left out, with no receipt.

        The first that follows no other gets a verdict. Once one is over budget, so are its writer's later ones.
        """
        draft = Draft(self._position.lineage, self._position.commit)
        taken: dict[bytes, Verdict] = {}
        windows: dict[bytes, bool] = {}  # whether each holds this round: a burst has only a few
        waiting: set[bytes] = set()  # writers
        (round_reads, round_bytes), write, cheap_write = self._budget
        half_reads, half_bytes, round = round_reads / 2, round_bytes / 2, self._position.round + 1
        features, self._rules = index.features, self._state.get(WRITE_RULES_KEY)
        for proposal in proposals:
            id, reads, size = proposal.id, self._reads, self._bytes
            if (is_open := windows.get(stamp := id[:_WINDOW_BYTES])) is None:
                is_open = windows[stamp] = round in window_of(id)
            if id in taken or not is_open or not recent.may_decide(proposal):
                continue
            if (ahead := proposal.follows) and not proposal.may_follow(
                taken[ahead] if ahead in taken else recent.verdict_on(ahead)
            ):
                self.put_off.append(proposal)
                continue
            is_early = reads < half_reads and size < half_bytes
            is_full = not is_early and (reads >= round_reads or size >= round_bytes or proposal.writer in waiting)
            if is_full or index.features is not features:  # a commit that lists a feature ends its round
                self.put_off.append(proposal)
                continue
            more_reads, more_bytes = write if is_early else cheap_write
            if self._forejudged:
                self._list_settled()
                if is_early and id in self._forejudged:  # the records that it reads are new, and so quick to find
                    more_reads = max(more_reads, half_reads)
            self._most_reads, self._most_bytes = reads + more_reads, size + more_bytes
            try:
                index = self._decide(draft, proposal, index, attached)
            except Overspent:
                if not is_early:
                    self.put_off.append(proposal)
                    waiting.add(proposal.writer)
                    continue
                draft.decide(id, Verdict.TOO_COSTLY, Note())
            taken[id] = verdict = draft.verdicts[-1]
            if verdict is not Verdict.COMMITTED and (request := proposal.request) and request.lineage == draft.lineage:
                stands = refusal_stands(proposal.stands_at, verdict, draft.notes[-1].key)
                taken[id] = Verdict.COMMITTED if stands else verdict  # which is as good, to one that follows it
        self.put_off = [proposal for proposal in self.put_off if proposal.id not in taken]
        draft.digest = digest_bytes(self._digest)
        return draft, index

    def _decide(self, draft: Draft, proposal: Proposal, index: Index, attached: Mapping[str, Writes]) -> Index:
        request, remainder = proposal.request, None
        if self._forejudged and request and (find_remainder := self._forejudged.get(proposal.id)):
            remainder = find_remainder(request, self.written.keys(), self._get)
            request = remainder.request
        if request is None:
            draft.decide(proposal.id, Verdict.CANCELLED, Note())
        elif proposal.endpoints and index.home and not any(map(index.home.lists, proposal.endpoints)):
            draft.decide(proposal.id, Verdict.UNLISTED, Note())
        elif proposal.writer and (listed := index.features.names) and (lacking := unknown(listed, proposal.knows)):
            self._refuse(draft, proposal, Verdict.LACKS_FEATURE, lacking.encode())
        elif refusal := self.refusal(request) or (remainder.refusal if remainder else None):
            self._refuse(draft, proposal, *refusal)
        elif request.announces:
            self._refuse(draft, proposal, Verdict.ANNOUNCED, request.announces.encode())
        elif request.edit is not None:
            self._spend(len(proposal.author))
            edited = request.edit.apply(index, self._position)
            draft.decide(proposal.id, Verdict.EDITED if edited else Verdict.CONFLICT, Note(proposal.author))
            return edited or index
        elif request.attachment and not names.named_from(request.attachment, index.floor):
            draft.decide(proposal.id, Verdict.COLLECTED, Note())
        elif remainder and remainder.rules != (it.fingerprint if (it := self._admission(proposal, request)) else b""):
            draft.decide(proposal.id, Verdict.RULES_CHANGED, Note())
        elif remainder and remainder.breach:
            self._refuse(draft, proposal, *remainder.breach)
        elif request.files and not index.may_name(request.files, request.files_held_at):
            self._refuse(draft, proposal, Verdict.CONFLICT, OUT_OF_REACH)
        elif remainder:
            self._spend(remainder.settled.inline.size())
            index = self._commit_listing(draft, proposal, request, {request.attachment: remainder.attached}, index)
            if draft.verdicts[-1] is Verdict.COMMITTED:
                self._add_settled(draft, remainder.settled)
        elif request.forejudged:
            draft.decide(proposal.id, Verdict.TOO_COSTLY, Note())
        else:
            index = self._commit_listing(draft, proposal, request, attached, index)
        return index

    def _add_settled(self, draft: Draft, settled: Settled) -> None:
        """To the draft's last commit."""
        inline, note = settled.inline, draft.notes[-1]
        self._digest += settled.content_sum * (2 * draft.commit + 1) - settled.replaced_sum
        self._unlisted = settled, draft.commit
        note.outline, note.deleted, note.rewritten = settled.outline, settled.deleted, settled.rewritten
        draft.attached_changes += len(settled.results) - len(inline.keys)
        draft.changes.extend(inline.keys, inline.values, repeat(draft.commit, len(inline.keys)))

    def _list_settled(self) -> None:
        if self._unlisted:
            (settled, commit), self._unlisted = self._unlisted, None
            self.written |= {key: None if value is None else (value, commit) for key, value in settled.results.items()}

    def _refuse(self, draft: Draft, proposal: Proposal, verdict: Verdict, key: bytes | None) -> None:
        self._spend(len(key or b""))
        draft.decide(proposal.id, verdict, Note(key=key))

    def _commit_listing(
        self, draft: Draft, proposal: Proposal, request: Request, attached: Mapping[str, Writes], index: Index
    ) -> Index:
        """The commit also lists the features that it is the first to use."""
        if not request.uses or (listed := index.features.using(request.uses)) == index.features:
            self._commit(draft, proposal, request, attached)
            return index
        writes = Writes([*request.writes.keys, FEATURES_KEY], [*request.writes.values, listed.encode()])
        self._commit(draft, proposal, replace(request, writes=writes), attached)
        return replace(index, features=listed) if draft.verdicts[-1] is Verdict.COMMITTED else index

    def _commit(self, draft: Draft, proposal: Proposal, request: Request, attached: Mapping[str, Writes]) -> None:
        keys, values = request.writes.keys, request.writes.values
        uploaded = attached[request.attachment] if request.attachment else None
        rewritten = 0
        if request.derives_changes():
            written = dict(zip(keys, values, strict=True))
            if uploaded:
                written = dict(zip(uploaded.keys, uploaded.values, strict=True)) | written
            cleared = dict.fromkeys(self._keys_under(request.prefixes))
            doomed = {key: None for key in cleared if key not in written}
            for key, patch in request.patches:
                if patch.startswith(b"["):
                    self._decoding(key, patch)
            derived, failures = derive(request, self._value, written)
            if failures:
                return self._refuse(draft, proposal, *failures[0])
            rewritten = sum(key in written or key in derived for key in cleared) if cleared else 0
            derived = doomed | derived
            keys, values = [*keys, *derived], [*values, *derived.values()]
        all_keys, all_values, size, commit = keys, values, len(proposal.author) + len(request.message), draft.commit + 1
        if uploaded:
            all_keys, all_values, size = uploaded.keys + keys, uploaded.values + values, size - uploaded.size()
        admission = self._admission(proposal, request) if self._rules or WRITE_RULES_KEY in self.written else None
        if admission and (breach := admission.first_breach(all_keys, all_values, request.submits)):
            return self._refuse(draft, proposal, *breach.refusal())
        if not self._apply(all_keys, all_values, commit, size):
            return self._refuse(draft, proposal, Verdict.MALFORMED, None)
        note = Note(proposal.author, request.message, request.attachment, rewritten=rewritten)
        if request.files:
            note.files = tuple(request.files)
        if uploaded:
            note.outline = AttachmentOutline.of(uploaded, request.attachment_index)
            draft.attached_changes += len(uploaded.keys)
        draft.decide(proposal.id, Verdict.COMMITTED, note)
        draft.changes.extend(keys, values, [commit] * len(keys))

    def _admission(self, proposal: Proposal, request: Request) -> "Admission | None":
        """By the rules at its place in the round. None if there are none."""
        if (entry := self.written.get(WRITE_RULES_KEY, self._rules)) is None:
            return None
        if self._admissions is None or self._admissions.record is not entry[0]:
            from bucketlog.protocol.admission import Admissions

            self._admissions = Admissions(entry[0], self._get, self._spend)
        return self._admissions.of(proposal.author, request)

    def _keys_under(self, prefixes: list[bytes]) -> Iterator[bytes]:
        for prefix in prefixes:
            yield from (key for key, _, _ in self._unwritten_rows(prefix, prefix_end(prefix)))
            yield from self._written_keys(prefix, prefix_end(prefix))

    def _value(self, key: bytes) -> bytes | None:
        """To be parsed."""
        if (entry := self._get(key)) is None:
            return None
        self._spend(len(entry[0]))
        return entry[0]

    def _decoding(self, key: bytes, operand: bytes) -> Entry | None:
        """Pays beforehand, for a term that decodes all of the record and of its operand."""
        entry = self._expected[key] = self._get(key)
        self._spend(decoding_cost(operand) + (decoding_cost(entry[0]) if entry else 0))
        return entry

    def _apply(self, keys: list[bytes], values: list[bytes | None], commit: int, size: int) -> bool:
        """All of them, or none. False if no copy could hold one. `size` is what the commit adds to their own."""
        staged: dict[bytes, Entry | None] = {}
        digest = 0
        for at, key in enumerate(keys):  # `zip` with `strict` is slow for so few
            if (value := values[at]) == b"" or key >= END:
                return False
            if old := staged[key] if key in staged else self._get(key):
                digest -= record_hash(key, *old)
            if value is None:
                staged[key] = None
                size += len(key)
            else:
                staged[key] = value, commit
                size += len(key) + len(value)
                digest += record_hash(key, value, commit)
        self._spend(size)
        self.written |= staged
        self._digest += digest
        return True

    def _spend(self, size: int) -> None:
        if self._bytes + size > self._most_bytes:
            raise Overspent
        self._bytes += size

    def _count_reads(self, reads: int) -> None:
        self._reads += reads
        if self._reads > self._most_reads:
            raise Overspent

    def _get(self, key: bytes) -> Entry | None:
        if key in self.written:
            entry = self.written[key]
        else:
            entry = self._expected[key] if key in self._expected else self._state.get(key)
        self._reads = reads = self._reads + (1 + len(entry[0]) // BYTES_PER_READ if entry else 1)
        if reads > self._most_reads:  # `_count_reads`, written out for the hottest loop
            raise Overspent
        return entry

    def _unwritten_rows(self, start: bytes, end: bytes) -> Iterator[Row]:
        self._count_reads(READS_PER_SCAN)
        for row in self._state.scan(start, end):
            self._count_reads(1 + len(row[1]) // BYTES_PER_READ)
            if row[0] not in self.written:
                yield row

    def _written_keys(self, start: bytes, end: bytes) -> Iterator[bytes]:
        """Those that this round has put."""
        keys = self._sorted_written
        if len(self.written) - len(keys) > _MOST_INSERTED:
            keys[:] = sorted(self.written)
        for key in islice(reversed(self.written), len(self.written) - len(keys)):
            insort(keys, key)
        for at in range(bisect_left(keys, start), bisect_left(keys, end)):
            self._count_reads(1)
            if self.written[keys[at]]:
                yield keys[at]

    def _first_unmet(self, expectations: list[Expectation]) -> bytes | None:
        for key, expected in expectations:
            entry = self._expected[key] = self._get(key)
            if not is_met(expected, entry):
                return key
        return None

    def is_unchanged(self, check: RangeCheck) -> bool:
        if next(self._written_keys(check.start, check.end), None) is not None:
            return False
        count = 0
        for _, _, version in self._unwritten_rows(check.start, check.end):
            if version > check.commit:
                return False
            count += 1
        return count == check.count
