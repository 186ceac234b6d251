"""Works out the state digest from the records themselves."""

from bucketlog.local.merge import newest_by_key
from bucketlog.local.table_writer import records_digest
from bucketlog.local.view import LocalView
from bucketlog.protocol.records import END, Changes, digest_bytes, record_hash


def digest_of(view: LocalView) -> bytes:
    """Slow: it reads every record."""
    return digest_bytes(sum(map(records_digest, view.stream(b"", END))))


def digest_after(view: LocalView, digest_before: bytes, changes: Changes) -> bytes:
    """What the digest becomes when the changes are applied to the view's records."""
    total, changes = int.from_bytes(digest_before), newest_by_key(changes)
    olds = view.get_many(changes.keys)
    for key, value, version, old in zip(changes.keys, changes.values, changes.versions, olds, strict=True):
        total += 0 if value is None else record_hash(key, value, version)
        total -= record_hash(key, *old) if old else 0
    return digest_bytes(total)
