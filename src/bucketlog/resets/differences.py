"""Compares two whole sets of records, for a rewind that no layer can make."""

from itertools import chain

from bucketlog.local.merge import Stream, merge, select, without_deletions
from bucketlog.local.view import Level, Tables
from bucketlog.protocol.records import Changes


def differences(now: Tables, then: Level, start: bytes, end: bytes) -> Stream:
    """The changes that take the records in [start, end) from `now` to `then`. They are not in the order of keys."""
    for batch in chain((it for it in then.stream(start, end) if it.keys), [Changes()]):
        batch_end = batch.keys[-1] + b"\0" if batch.keys else end
        kept, differing = set(batch.keys), set(zip(batch.keys, batch.values, batch.versions, strict=True))
        for held in without_deletions(merge(now.streams(start, batch_end))):
            differing.difference_update(zip(held.keys, held.values, held.versions, strict=True))
            gone = select(held, [key not in kept for key in held.keys])
            yield Changes(gone.keys, [None] * len(gone.keys), gone.versions)
        yield select(batch, [row in differing for row in zip(batch.keys, batch.values, batch.versions, strict=True)])
        start = batch_end
