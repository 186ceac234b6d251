"""Reads the history that a backup has kept from before its store's own begins."""

from bucketlog.bucket.client import BucketClient
from bucketlog.history.archive import Archive
from bucketlog.protocol import names
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.index import EarlierHistory


class _EarlierArchive(Archive):
    async def refresh(self, commit: int | None = None, max_staleness_s: float = 0) -> Head:
        return self.head


async def archive_with(archive: Archive, commit: int) -> Archive:
    """That one, unless only an earlier history has the commit."""
    index, checkout = archive.head.index, archive.checkout
    for each in index.earlier if commit < index.snapshots[0].commit else ():
        if each.first_commit <= commit <= each.last_commit:
            return _EarlierArchive(checkout, await read_earlier_head(checkout.client, each))
    return archive


async def read_earlier_head(client: BucketClient, history: EarlierHistory) -> Head:
    return await client.read(names.earlier_head(history.last_round), lambda data: HeadBytes(data).whole())
