"""Puts a snapshot's tables, and the manifest that lists them, in the bucket."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, Missing
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.local.table import Table
from bucketlog.protocol import names
from bucketlog.protocol.encoding import checksum_of
from bucketlog.protocol.index import AddSnapshot, Index, SnapshotRef
from bucketlog.protocol.manifest import Manifest, PartRef, root_pointer
from bucketlog.protocol.position import Position
from bucketlog.stored_log.snapshots import live_objects, read_manifest
from bucketlog.tasks import Progress, run_each, unreported


class Uploaded(Struct, frozen=True):
    manifest: Manifest
    key: str
    oldest_upload: int
    borrows_from: list[str]
    checksum: bytes
    root: bytes

    def edit(self, position: Position, index: Index, time: float, reset_commit: int = 0) -> AddSnapshot:
        snapshot = SnapshotRef(self.key, position, self.manifest.size, reset_commit, index.attached_bytes, time)
        snapshot = replace(snapshot, layer_bytes=self.manifest.layer_bytes, checksum=self.checksum, root=self.root)
        snapshot = replace(snapshot, has_files=any(ref.files for ref in self.manifest.tables))
        return AddSnapshot(snapshot, self.oldest_upload, self.borrows_from)

    def is_safe_from_collection(self, index: Index) -> bool:
        return self.edit(self.manifest.position, index, 0).is_safe_from_collection(index)


class Uploader:
    """Remembers what it has uploaded, so that a second try sends only what is new or may have been collected."""

    def __init__(
        self, client: BucketClient, progress: Progress | None = None, keys: dict[bytes, str] | None = None
    ) -> None:
        """`keys` are the parts that are known to be in the bucket, by checksum. It is kept up to date in place."""
        self._client = client
        self._progress = progress or unreported
        self._keys = {} if keys is None else keys
        self._sent = set[str]()
        self.parts = self.bytes = 0

    async def delete_unused(self, index: Index) -> None:
        """Its own uploads that are garbage by the floor rule. They may have come after an erasure's last listing."""
        unused = {key for key in self._sent if not names.named_from(key, index.floor)}
        self._sent -= unused
        with suppress(Unavailable, Corrupt):  # the next collection takes them
            unused -= await live_objects(self._client, index.snapshots if unused else [])
            await self._client.delete(sorted(unused))

    async def upload(
        self, parts: Sequence[Table], built_at: Position, at: Position, floor: int, lenders: Sequence[SnapshotRef]
    ) -> Uploaded:
        """A base. `at` is a recent position, which names the new objects. Parts that a lender has are only listed."""

        async def at_once() -> AsyncGenerator[Sequence[Table], None]:
            yield parts

        return await self.upload_in_steps(at_once(), built_at, at, floor, lenders)

    async def upload_in_steps(
        self,
        steps: AsyncGenerator[Sequence[Table], None],
        built_at: Position,
        at: Position,
        floor: int,
        lenders: Sequence[SnapshotRef],
    ) -> Uploaded:
        """Like `upload`, of parts that need not all be on disk at once."""
        on_offer = await self._offers(lenders)
        refs, own_refs, borrows_from = list[PartRef](), list[PartRef](), set[str]()
        async with aclosing(steps):
            async for parts in steps:
                loans = [None if _is_unnumbered(part.ref) else on_offer.get(part.ref.content) for part in parts]
                own = [part for part, loan in zip(parts, loans, strict=True) if loan is None]
                next_own = iter(sent := await self.upload_tables(own, at, floor))
                refs += [loan[1] if loan else next(next_own) for loan in loans]
                own_refs += sent
                borrows_from |= {loan[0] for loan in loans if loan}
        return await self.upload_manifest(Manifest(built_at, refs), at, own_refs, sorted(borrows_from))

    async def upload_tables(self, tables: Sequence[Table], at: Position, floor: int) -> list[PartRef]:
        for checksum in [checksum for checksum, key in self._keys.items() if not names.named_from(key, floor)]:
            del self._keys[checksum]
        await self._send([table for table in tables if table.ref.checksum not in self._keys], at)
        return [replace(table.ref, key=self._keys[table.ref.checksum]) for table in tables]

    async def upload_manifest(
        self, manifest: Manifest, at: Position, own: Sequence[PartRef], borrows_from: list[str]
    ) -> Uploaded:
        """Its tables are its `own`, or else those of the manifests that it `borrows_from`."""
        env = self._client.env
        key, data = names.new_object("snapshots", at, env.random), manifest.encode(env.tuning.inline_list_bytes)
        await self._client.create(key, data)
        self._sent.add(key)
        oldest = min([at.round, *(names.round_of(ref.key) or 0 for ref in own)])
        return Uploaded(manifest, key, oldest, borrows_from, checksum_of(data), root_pointer(at.store_id, data))

    async def _offers(self, lenders: Sequence[SnapshotRef]) -> dict[tuple[bytes, int], tuple[str, PartRef]]:
        offers = {}
        for lender in lenders:
            with suppress(Missing, Corrupt):  # then its parts are uploaded again, which also mends the store
                for ref in (await read_manifest(self._client, lender)).parts:
                    numbered = ref.at_version(lender.reset_commit)
                    offers[numbered.content] = lender.key, numbered
        return offers

    async def _send(self, parts: Sequence[Table], at: Position) -> None:
        env, total = self._client.env, self.bytes + sum(part.ref.size for part in parts)
        reading = asyncio.Lock()  # or each lane would start a thread, and glibc keeps memory for every thread

        async def send(part: Table) -> None:
            key = names.new_object("parts", at, env.random)
            async with reading:
                content = await env.offload(part.read)
            await self._client.create(key, content)
            self._sent.add(key)
            self._keys[part.ref.checksum] = key
            self.parts, self.bytes = self.parts + 1, self.bytes + part.ref.size
            self._progress(self.bytes, total)

        self._progress(self.bytes, total)
        await run_each(parts, send)


def _is_unnumbered(ref: PartRef) -> bool:
    return bool(ref.imported) and not ref.version
