"""Lets a checkout on demand do without snapshots that have lost a file, by an older one and the log after it."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef

T = TypeVar("T")


class LostSnapshots:
    """Those that this process has found wanting. A mistake costs only time, since every snapshot leads to `head`."""

    def __init__(self, client: BucketClient, most_log_bytes: float) -> None:
        self._client = client
        self._most_log_bytes = most_log_bytes
        self._keys = set[str]()

    def left_out_of(self, head: Head) -> Head:
        """Its index ends at the newest snapshot that may serve. If none may, they are all worth another try."""
        return self._without(self._keys, head) or head

    async def note(self, head: Head, lost_key: str) -> bool:
        """Whether an older snapshot may now serve, in place of one that needs that object."""
        found = set[str]()
        while shortened := self._without(self._keys | found, head):
            if not await self._needs(snapshot := shortened.index.snapshots[-1], lost_key):
                self._keys |= found
                return bool(found)
            found.add(snapshot.key)
        return False

    async def go_round(self, head: Head, work: Callable[[Head], Awaitable[T]]) -> T:
        """Run `work` on the newest snapshot, and then on older ones for as long as it meets lost files."""
        while True:
            try:
                return await work(self.left_out_of(head))
            except (Missing, DamagedObject) as error:
                if not await self.note(head, error.key):
                    raise

    def _without(self, keys: set[str], head: Head) -> Head | None:
        if head.index.snapshots[-1].key not in keys:
            return head
        snapshots = list(head.index.snapshots)
        while snapshots[-1].key in keys:
            if snapshots.pop().reset_commit or not snapshots:  # the log alone does not lead past a reset
                return None
        is_near = head.position.log_bytes - snapshots[-1].position.log_bytes <= self._most_log_bytes
        return replace(head, index=replace(head.index, snapshots=snapshots)) if is_near else None

    async def _needs(self, snapshot: SnapshotRef, key: str) -> bool:
        from bucketlog.stored_log.snapshots import live_objects  # most commands never need it

        try:
            return key in await live_objects(self._client, [snapshot])
        except (Missing, DamagedObject):
            return True
