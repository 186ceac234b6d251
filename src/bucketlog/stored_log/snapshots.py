"""Reads a snapshot's manifest and parts."""

from collections.abc import Sequence

from bucketlog.bucket.client import BucketClient
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import Manifest, PartRef
from bucketlog.tasks import run_each


async def read_manifest(client: BucketClient, snapshot: SnapshotRef) -> Manifest:
    if not snapshot.key:
        return Manifest(snapshot.position, [])
    return await client.read(snapshot.key, snapshot.decode_manifest)


async def read_numbered_manifest(client: BucketClient, snapshot: SnapshotRef) -> Manifest:
    """A reset's tables are uploaded before its commit has a number. This gives them that number as their version."""
    return (await read_manifest(client, snapshot)).at_version(snapshot.reset_commit)


async def live_objects(client: BucketClient, snapshots: Sequence[SnapshotRef]) -> set[str]:
    """The keys of their manifests, and of all that those refer to. Raises unless every manifest was read whole."""
    return keys_of(snapshots, await live_tables(client, snapshots))


async def live_tables(client: BucketClient, snapshots: Sequence[SnapshotRef]) -> list[PartRef]:
    tables = list[PartRef]()

    async def add(snapshot: SnapshotRef) -> None:
        tables.extend((await read_manifest(client, snapshot)).objects)

    await run_each(snapshots, add)
    return tables


def keys_of(snapshots: Sequence[SnapshotRef], tables: Sequence[PartRef]) -> set[str]:
    return {ref.key for ref in snapshots} | {ref.key for ref in tables}


async def read_part(client: BucketClient, ref: PartRef) -> bytes:
    async with client.part_downloads.turn() as leave:
        return await client.read(ref.key, ref.verified, leave)
