"""What `top` and the metrics count in the local copy. Nothing here makes a request."""

from collections import Counter

from bucketlog.checkout import LocalView
from bucketlog.jobs import keys
from bucketlog.leases.grants import open_grants
from bucketlog.protocol.records import prefix_end


def open_leases(view: LocalView) -> dict[str, int]:
    kinds = Counter(grant.name.partition("/")[0] for grant in open_grants(view))
    return {kind: kinds[kind] for kind in ("lock", "job", "upkeep")}


def unfinished_jobs(view: LocalView) -> dict[str, int]:
    return {"pending": _count(view, keys.WAITING), "running": _count(view, keys.GRANTS)}


def _count(view: LocalView, prefix: bytes) -> int:
    return sum(len(batch[0]) for batch in view.batches(prefix, prefix_end(prefix)))
