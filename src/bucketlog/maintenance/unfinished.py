"""The uploads of recoveries that never landed. They are named above every floor, where no collection looks.

An erasure lists them, commits its floor, and only then deletes them. A recovery that sees a new collection gives up.
That commit names the erasure's lineage, so it fails if a rewind or a recovery has landed since the erasure began.
"""

from collections import defaultdict
from collections.abc import Iterable

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Listed
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import RECOVERY_GAP

SPARED_S = 600.0  # the recovery of an older release would land all the same


async def unfinished_recoveries(client: BucketClient, head: Head) -> tuple[list[Listed], bool]:
    """Their objects, and whether some are spared for now. One that has rounds did land, and may hold saved writes."""
    found = list(uploads_among(await client.whole_listing(names.LINEAGES), head).values())
    old = [entries for entries in found if client.time() - max(entry.modified for entry in entries) > SPARED_S]
    return [entry for entries in old for entry in entries], len(old) < len(found)


def uploads_among(listed: Iterable[Listed], head: Head) -> dict[str, list[Listed]]:
    """Those objects, by lineage."""
    by_lineage, known = defaultdict(list), {lineage.id.hex(): lineage.cause for lineage in head.index.lineages}
    # The rival of a recovery that did land is named just above it.
    above = head.position.round + (1 if "recover" in known.values() else RECOVERY_GAP // 2)
    for entry in listed:
        if names.round_of(entry.key) is not None and (lineage := entry.key.split("/")[1]) not in known:
            by_lineage[lineage].append(entry)
    return {
        lineage: entries
        for lineage, entries in by_lineage.items()
        if all(names.named_from(entry.key, above) and "/segments/" not in entry.key for entry in entries)
    }
