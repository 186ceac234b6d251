"""The uploads of recoveries that never landed. They are named above every floor, where no collection looks.

An erasure lists them, commits its floor, and only then deletes them. A recovery that sees a new collection gives up.
That commit names the erasure's lineage, so it fails if a rewind or a recovery has landed since the erasure began.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Listed
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import RECOVERY_GAP


class Remains(NamedTuple):
    abandoned: Sequence[Listed] = ()
    landed: Sequence[str] = ()  # lineages that have rounds, and so may hold saved writes


async def unfinished_recoveries(client: BucketClient, head: Head) -> Remains:
    by_lineage = uploads_among(await client.whole_listing(names.LINEAGES), head)
    landed = [lineage for lineage, entries in by_lineage.items() if any("/segments/" in it.key for it in entries)]
    found = [entries for lineage, entries in by_lineage.items() if lineage not in landed]
    return Remains([entry for entries in found for entry in entries], landed)


def name_folders(lineages: Iterable[str]) -> str:
    return " and ".join(f"{names.LINEAGES}{lineage}/" for lineage in lineages)


def uploads_among(listed: Iterable[Listed], head: Head) -> dict[str, list[Listed]]:
    """The objects of the recoveries that this `head` does not know, by lineage."""
    by_lineage, known = defaultdict(list), {lineage.id.hex(): lineage.cause for lineage in head.index.lineages}
    # The rival of a recovery that did land is named just above it.
    above = head.position.round + (1 if "recover" in known.values() else RECOVERY_GAP // 2)
    for entry in listed:
        if names.round_of(entry.key) is not None and (lineage := entry.key.split("/")[1]) not in known:
            by_lineage[lineage].append(entry)
    return {
        lineage: entries
        for lineage, entries in by_lineage.items()
        if all(names.named_from(entry.key, above) for entry in entries)
    }
