"""Judges a large request ahead of its round, so that the round costs only as much as has changed meanwhile.

Each key of a request is judged apart from the others. So what was found for a key holds until that key changes,
and the digest, being a sum, can be put right key by key. The findings hold all that is needed of the old records,
so whoever makes the round can finish the judgement.
"""

from bisect import bisect_left
from collections.abc import Callable, Collection, Iterable
from typing import Any, Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import compress, expand, pack, unpack
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.judge import Judge, Prefixes, Refusal, Remainder, Settled, derive, unheld
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import KEYED_TERMS, PRECONDITIONS, TERMS, Request, is_met
from bucketlog.protocol.records import (
    END,
    WRITE_RULES_KEY,
    Entry,
    State,
    Writes,
    content_hash,
    digest_bytes,
    prefix_end,
    record_hash,
)

GetMany = Callable[[list[bytes]], list[Entry | None]]  # of sorted keys

_HASH_BYTES: Final = 16
_NO_RECORD: Final = bytes(_HASH_BYTES)


class Findings(Struct, array_like=True):
    """What a request came to at one position."""

    terms: Request
    untouched: list[bytes]  # any write to one of these refuses it
    open: list[bytes]  # keys that are left to the round. A failure is among them, since it may have mended by then
    refusal: Refusal | None  # which no later change can mend
    derived: Writes  # by its adds and patches
    replaced: bytes  # for each key that is attached or derived, in order, its old record's term in the digest
    replaced_sum: bytes
    content_sum: bytes  # of the hashes of the contents that those keys get
    doomed: int  # how many keys its attachment deletes only for being under a prefix
    named: list[bytes]  # the other keys under its prefixes that its attachment deletes
    rules: bytes = b""  # the fingerprint of those that admitted all but its open keys
    breach: Refusal | None = None  # of those rules, after which no key was checked

    def encode(self) -> bytes:
        return compress(pack(self))

    @classmethod
    def decode(cls, data: bytes) -> "Findings":
        return unpack(expand(data), cls)


def without_terms(request: Request) -> Request:
    """What its findings do not hold."""
    return replace(request, **{name: [] for name in TERMS})


def forejudge(
    request: Request,
    attached: Writes,
    doomed: list[bytes],
    state: State,
    get_many: GetMany,
    at: Position,
    untouched: Iterable[bytes] = (),
    author: str = "",
) -> Findings:
    """Slow. Its attachment has the `attached` writes, and deletes `doomed`: every other key now under its prefixes.

    If it has an attachment, it has no writes of its own.
    """
    results = _by_key(attached)
    results.update(dict.fromkeys(doomed))
    read = {key for name in KEYED_TERMS for key, _ in getattr(request, name) if key not in results}
    keys = sorted([*results, *read])  # most are in order already, which a set would lose
    found = {key: entry for key, entry in zip(keys, get_many(keys), strict=True) if entry}
    written, prefixes, judge = results or _by_key(request.writes), Prefixes(request.prefixes), Judge(state, at)
    derived, failures = derive(request, lambda key: found[key][0] if key in found else None, written)
    unmet = [key for key, expected in request.expect if not is_met(expected, found.get(key))]
    unmet += [key for key, condition in request.conditions if unheld(condition, found.get(key))]
    broken = next((check for check in request.ranges if not judge.is_unchanged(check)), None)
    lasting = next((failure for failure in failures if prefixes.over(failure[1] or b"") is not None), None)
    results.update(derived)
    rules, refused, breach = _admitting(results, derived, state, author, request)
    replaced = [record_hash(key, *found[key]) if key in found else 0 for key in keys if key in results]
    deletions = (key for key, value in zip(attached.keys, attached.values, strict=True) if value is None)
    return Findings(
        terms=Request(**{name: getattr(request, name) for name in TERMS}),
        untouched=sorted(untouched),
        open=sorted({*unmet, *refused, *(key for _, key in failures if key), *request.writes.keys}),
        refusal=(Verdict.CONFLICT, broken.start) if broken else lasting,
        derived=Writes(list(derived), list(derived.values())),
        replaced=b"".join([digest_bytes(term) if term else _NO_RECORD for term in replaced]),
        replaced_sum=digest_bytes(sum(replaced)),
        content_sum=digest_bytes(_content_sum(results.items())),
        doomed=len(doomed),
        named=[key for key in deletions if prefixes.over(key) is not None] if request.prefixes else [],
        rules=rules,
        breach=breach,
    )


def _admitting(
    results: dict[bytes, bytes | None], derived: Collection[bytes], state: State, author: str, request: Request
) -> tuple[bytes, list[bytes], Refusal | None]:
    """The rules' fingerprint, and the keys that they refuse, up to a breach that no change of a record can mend."""
    if not state.get(WRITE_RULES_KEY):
        return b"", [], None
    from bucketlog.protocol.admission import admission_at

    admission, refused = admission_at(state, author, request), list[bytes]()
    for key, value in results.items():
        if breach := admission.admit(key, value):
            if breach.rule != "schema" or key not in derived:
                return admission.fingerprint, refused, breach.refusal()
            refused.append(key)
    return admission.fingerprint, refused, None


class Forejudgement:
    """Findings, with the keys for which they no longer hold. Slow to make. `uploaded` is the request's attachment."""

    def __init__(self, request: Request, uploaded: Writes, findings: Findings) -> None:
        self._findings = findings
        self._outline = AttachmentOutline.of(uploaded, request.attachment_index) if request.attachment else None
        self._derived = _by_key(findings.derived)
        self.results = _by_key(uploaded)
        self.results.update(self._derived)
        self._result_keys = sorted(self.results)
        self._terms = {name: _grouped(getattr(findings.terms, name)) for name in KEYED_TERMS}
        self._prefixes = Prefixes(findings.terms.prefixes)
        self._untouched = frozenset(findings.untouched)
        self._other_keys = self._untouched.union(*self._terms.values())
        self._spans = [(check.start, check.end) for check in findings.terms.ranges]
        self._spans += [(prefix, prefix_end(prefix)) for prefix in self._prefixes.outermost]
        self._changed: set[bytes] = set()
        count = len(uploaded.keys) + len(findings.derived.keys)
        if len(self.results) != count or len(findings.replaced) != count * _HASH_BYTES:
            raise Corrupt("a commit's findings are not those of its attachment")
        under = (_between(self._result_keys, prefix, prefix_end(prefix)) for prefix in self._prefixes.outermost)
        self._named = {key for keys in under for key in keys if self.results[key] is not None}.union(findings.named)
        self._rewritten = {key for key in self._named if self._replaced_term(key)}  # at the findings' position
        is_malformed = b"" in self.results.values() or self._result_keys[-1:] >= [END]
        self._refusal = (Verdict.MALFORMED, None) if is_malformed else findings.refusal
        if findings.terms.later_terms:
            self._refusal = Verdict.UNKNOWN_TERM, None

    def note_changes(self, keys: Collection[bytes]) -> None:
        """It must be told of every key that is changed between the findings' position and the round."""
        self._changed |= self._concerning(keys)

    @property
    def open_keys(self) -> set[bytes]:
        """Those that its round reads, unless an earlier write of that round adds to them."""
        return self._changed.union(self._findings.open)

    def remainder(
        self, request: Request, written: Collection[bytes], get: Callable[[bytes], Entry | None]
    ) -> Remainder:
        """`written` are the keys that its own round has changed before it, and `get` gives a record after that."""
        findings, results = self._findings, self.results
        changed = sorted(self._changed | self._concerning(written))
        keys = sorted({*findings.open, *changed})
        # Under a prefix a result does not depend on the old record, so only the digest and preconditions need that.
        cleared = {key for key in keys if self._prefixes.over(key) is not None}
        inline = _by_key(request.writes)
        inline |= {key: self._derived[key] for key in keys if key in cleared and key in self._derived}
        deleted, named = findings.doomed, self._named
        rewritten = len(self._rewritten) - len(cleared & self._rewritten)
        rewritten += sum(get(key) is not None for key in cleared if key in inline or key in named)
        for key in changed:
            if key in cleared and key not in inline and key not in named and results.get(key) is None:
                if key in results:
                    deleted -= get(key) is None
                elif get(key):
                    inline[key] = None
        terms = {
            name: [
                (key, term)
                for key in keys
                if name in PRECONDITIONS or key not in cleared
                for term in by_key.get(key, ())
            ]
            for name, by_key in self._terms.items()
        }
        reopened = {key: results[key] for key in keys if key in results}
        attached = [key for key in reopened if key not in self._derived]
        kept = [key for key in self._derived if key not in reopened]
        settled = Settled(
            results={key: value for key, value in results.items() if key not in reopened} if reopened else results,
            inline=Writes(kept, [results[key] for key in kept]),
            replaced_sum=int.from_bytes(findings.replaced_sum) - sum(map(self._replaced_term, reopened)),
            content_sum=int.from_bytes(findings.content_sum) - _content_sum(reopened.items()),
            outline=self._outline,
            deleted=deleted,
            rewritten=rewritten,
        )
        rest = replace(request, writes=Writes(list(inline), list(inline.values())), ranges=[], prefixes=[], **terms)
        refusal = self._refusal or self._conflict_with(changed)
        writes = Writes(attached, [results[key] for key in attached])
        return Remainder(rest, writes, refusal, settled, findings.rules, findings.breach)

    def _concerning(self, keys: Collection[bytes]) -> set[bytes]:
        """Those that it read or writes."""
        concerned = set(self._other_keys.intersection(keys)) | (self.results.keys() & keys)
        ordered = sorted(keys) if self._spans else []
        for start, end in self._spans if ordered else ():
            concerned.update(_between(ordered, start, end))
        return concerned

    def _conflict_with(self, changed: list[bytes]) -> Refusal | None:
        if touched := self._untouched.intersection(changed):
            return Verdict.CONFLICT, min(touched)
        broken = (check for check in self._findings.terms.ranges if _between(changed, check.start, check.end))
        return next(((Verdict.CONFLICT, check.start) for check in broken), None)

    def _replaced_term(self, key: bytes) -> int:
        at = bisect_left(self._result_keys, key) * _HASH_BYTES
        return int.from_bytes(self._findings.replaced[at : at + _HASH_BYTES])


def _grouped(terms: Iterable[tuple[bytes, Any]]) -> dict[bytes, tuple[Any, ...]]:
    """A key may have several conditions, and each must hold."""
    grouped: dict[bytes, tuple[Any, ...]] = {}
    for key, term in terms:
        grouped[key] = (*grouped.get(key, ()), term)
    return grouped


def _by_key(writes: Writes) -> dict[bytes, bytes | None]:
    return dict(zip(writes.keys, writes.values, strict=True))


def _content_sum(writes: Iterable[tuple[bytes, bytes | None]]) -> int:
    return sum(content_hash(key, value) for key, value in writes if value is not None)


def _between(sorted_keys: list[bytes], start: bytes, end: bytes) -> list[bytes]:
    return sorted_keys[bisect_left(sorted_keys, start) : bisect_left(sorted_keys, end)]
