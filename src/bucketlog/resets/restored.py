"""A rewind puts records back with their old versions. It notes which, so that their `keep` counts from the rewind."""

import threading
from collections.abc import Callable
from functools import partial

from msgspec import json

from bucketlog.checkout import Checkout
from bucketlog.local.merge import Stream
from bucketlog.local.view import Tables
from bucketlog.local.workers import until
from bucketlog.protocol.expiry import NO_VERSIONS, RESTORED, Restored, Rules, ranges_of
from bucketlog.protocol.records import Changes, State, Writes
from bucketlog.resets.replacement import Dependents
from bucketlog.snapshots.folding import in_thread


class RestoredVersions:
    """The `Dependents` of a rewind, beside `others`. It starts from the records `now`, which are those at `commit`.

    It notes the keys under no rule too, since one may be applied while it is built, or afterwards.
    """

    def __init__(self, rules: Rules, now: Tables, commit: int, others: Dependents | None) -> None:
        self._prefixes = sorted({"", *rules})
        self._ranges = [(prefix, keys) for prefix in self._prefixes for keys in ranges_of(rules, prefix)]
        self._now, self._commit, self._others = now, commit, others
        self._restored: Restored = {}

    async def note_changes(self, checkout: Checkout, within: Callable[[bytes, bytes], Stream]) -> None:
        for prefix, keys in self._ranges:
            await in_thread(checkout, partial(self._note_stream, prefix, within(*keys)))

    def _note_stream(self, prefix: str, put_back: Stream, stop: threading.Event) -> None:
        for batch in until(stop, put_back):
            self._add(prefix, [at for value, at in zip(batch.values, batch.versions, strict=True) if value])

    def note(self, undone: Changes) -> None:
        if self._others:
            self._others.note(undone)
        for prefix, (start, end) in self._ranges:
            self._add(prefix, [old[1] for key in undone.keys if start <= key < end and (old := self._now.get(key))])

    def endings(self, state: State) -> Writes:
        writes = self._others.endings(state) if self._others else Writes()
        if not self._restored:
            return writes
        noted = dict.fromkeys(self._prefixes, NO_VERSIONS) | self._restored
        return Writes([*writes.keys, RESTORED + b"%d" % self._commit], [*writes.values, json.encode(noted)])

    def _add(self, prefix: str, versions: list[int]) -> None:
        if versions:
            versions += self._restored.get(prefix, ())
            self._restored[prefix] = min(versions), max(versions)
