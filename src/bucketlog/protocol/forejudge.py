"""Judges a large request ahead of its round, so that the round costs only as much as has changed meanwhile.

Each key of a request is judged apart from the others. So what was found for a key holds until that key changes,
and the digest, being a sum, can be put right key by key. The request must be alone in its round.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from itertools import repeat

from msgspec.structs import replace

from bucketlog.protocol.frames import Draft, Verdict
from bucketlog.protocol.index import Index
from bucketlog.protocol.judge import Judge, Prefixes, RecentRounds, derive
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal, RangeCheck, Request
from bucketlog.protocol.records import Entry, Row, State, Writes, content_hash, digest_bytes, record_hash

GetMany = Callable[[list[bytes]], list[Entry | None]]  # of sorted keys


class Forejudgement:
    """Slow to make. `uploaded` is the request's attachment, and must delete every key now under its prefixes."""

    def __init__(self, request: Request, uploaded: Writes, state: State, get_many: GetMany, at: Position) -> None:
        self._state = state
        self._uploaded = dict(zip(uploaded.keys, uploaded.values, strict=True))
        self._outline = AttachmentOutline.of(uploaded, request.attachment_index) if request.attachment else None
        self._expect = dict(request.expect)
        self._prefixes = Prefixes(request.prefixes)
        self._operands = [dict(each) for each in (request.adds, request.patches, request.at_least, request.at_most)]
        keys = sorted(set(self._uploaded).union(self._expect, *self._operands))
        found = {key: entry for key, entry in zip(keys, get_many(keys), strict=True) if entry}
        written = self._uploaded | dict(zip(request.writes.keys, request.writes.values, strict=True))
        self._derived, failures = derive(request, lambda key: found[key][0] if key in found else None, written)
        self._unmet = [(key, at) for key, at in request.expect if (found[key][1] if key in found else 0) != at]
        judge = Judge(state, at)
        self._broken = next((check for check in request.ranges if not judge.is_unchanged(check)), None)
        # These keys go to the judge of the round. A failure is among them, since it may have mended by then.
        self._open = {*(key for _, key in failures if key), *request.writes.keys}
        self._changed: set[bytes] = set()
        self._sums = self._hashes([*self._uploaded, *self._derived], found.get)

    def note_changes(self, keys: Iterable[bytes]) -> None:
        """It must be told of every key that is changed after the state that it was made from."""
        self._changed.update(keys)

    def build(
        self, proposal: Proposal, state: State, at: Position, recent: RecentRounds, index: Index
    ) -> tuple[Draft, Index]:
        """What `Judge.build` would give for this proposal alone."""
        if (request := proposal.request) is None:
            return Judge(state, at).build([proposal], recent, index, {})
        changed = sorted(self._changed)
        keys = sorted(self._open.union(changed))
        adds, patches, at_least, at_most = ([(key, by[key]) for key in keys if key in by] for by in self._operands)
        broken = self._broken or next((check for check in request.ranges if _meets(check, changed)), None)
        uploaded = [key for key in keys if key in self._uploaded]
        spoken_for = {*uploaded, *request.writes.keys}
        under = [key for key in changed if self._prefixes.over(key) and key not in self._derived]
        arrivals = [key for key in under if key not in spoken_for and state.get(key)]
        rest = replace(
            request,
            writes=Writes(request.writes.keys + arrivals, request.writes.values + [None] * len(arrivals)),
            expect=self._unmet + [(key, self._expect[key]) for key in keys if key in self._expect],
            ranges=[RangeCheck(broken.start, broken.start, 1, 0)] if broken else [],  # which nothing satisfies
            adds=adds,
            patches=patches,
            at_least=at_least,
            at_most=at_most,
            prefixes=sorted(set(filter(None, map(self._prefixes.over, keys)))),
        )
        attached = {request.attachment: Writes(uploaded, [self._uploaded[key] for key in uploaded])}
        draft, index = Judge(_Unscanned(state), at).build([replace(proposal, request=rest)], recent, index, attached)
        if draft.verdicts == [Verdict.COMMITTED]:
            rederived = {key for key in keys if key in self._derived}
            old, new = self._hashes([*uploaded, *rederived], self._state.get)
            moved = (self._sums[1] - new) * (2 * draft.commit + 1) - (self._sums[0] - old)
            draft.digest = digest_bytes(int.from_bytes(draft.digest) + moved)
            draft.attached_changes, draft.notes[0].outline = len(self._uploaded), self._outline
            kept = {key: value for key, value in self._derived.items() if key not in rederived}
            draft.changes.extend(list(kept), list(kept.values()), repeat(draft.commit, len(kept)))
        return draft, index

    def _hashes(self, keys: list[bytes], get: Callable[[bytes], Entry | None]) -> tuple[int, int]:
        """Of the records that these keys had, and of the contents that they get."""
        old = new = 0
        for key in keys:
            if entry := get(key):
                old += record_hash(key, *entry)
            if (value := self._uploaded.get(key) or self._derived.get(key)) is not None:
                new += content_hash(key, value)
        return old, new


class _Unscanned:
    """A state whose ranges have been dealt with already."""

    def __init__(self, state: State) -> None:
        self.get = state.get

    def scan(self, start: bytes, end: bytes) -> Iterator[Row]:
        return iter(())


def _meets(check: RangeCheck, sorted_keys: list[bytes]) -> bool:
    at = bisect_left(sorted_keys, check.start)
    return at < len(sorted_keys) and sorted_keys[at] < check.end
