"""The uploads of recoveries that never landed. They are named above every floor, where no collection looks.

An erasure lists them, commits its floor, and only then deletes them. A recovery that sees a new collection gives up.
"""

from collections import defaultdict

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Listed
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import RECOVERY_GAP

SPARED_S = 600.0  # the recovery of an older release would land all the same


async def unfinished_recoveries(client: BucketClient, head: Head) -> tuple[list[Listed], bool]:
    """Their objects, and whether some are spared for now. One that has rounds did land, and may hold saved writes."""
    by_lineage, far = defaultdict(list), head.position.round + RECOVERY_GAP // 2
    for entry in await client.whole_listing(names.LINEAGES):
        if names.named_from(entry.key, far):
            by_lineage[entry.key.split("/")[1]].append(entry)
    found = [entries for entries in by_lineage.values() if not any("/segments/" in entry.key for entry in entries)]
    old = [entries for entries in found if client.time() - max(entry.modified for entry in entries) > SPARED_S]
    return [entry for entries in old for entry in entries], len(old) < len(found)
