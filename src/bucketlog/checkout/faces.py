"""The parts of a checkout that the layers above may use, beside its reads and commits."""

import threading
from collections.abc import Iterable, Sequence
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Protocol

from bucketlog.bucket.client import BucketClient, BucketHandle
from bucketlog.local.copy import LocalCopy
from bucketlog.local.state import CopyStatus
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.view import LocalView
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import Position
from bucketlog.replica.bulletin import Interest
from bucketlog.replica.replica import Replica

if TYPE_CHECKING:
    from bucketlog.local.thin import Stretch


class LocalData(Protocol):
    """A `LocalCopy`, without the methods that could move it along the log. Nothing here is known to be current."""

    def status(self) -> CopyStatus | None: ...
    def identity(self) -> tuple[object, Position | None]: ...
    def view(self) -> LocalView: ...
    def shown_view(self) -> LocalView | None: ...
    def thin_after(self, round: int, chain: bytes) -> "Stretch | None": ...
    def frames_after(self, round: int) -> list[Frame] | None: ...
    def recent_frames(self) -> list[Frame]: ...
    def attachments(self, frames: Iterable[Frame]) -> dict[str, bytes] | None: ...
    def scratch(self) -> TableSet: ...

    # These are slow.
    def folded_parts(
        self, view: LocalView, imported: Sequence[Table] = (), stop: threading.Event | None = None
    ) -> list[Table]: ...
    def check(self, thorough: bool, *, recount: bool = True) -> None: ...
    def compact(self) -> None: ...
    def compact_and_purge(self) -> None: ...
    def purge(self) -> bool: ...
    def clone(self, folder: Path, *, is_exact: bool) -> object: ...
    def disk_bytes(self) -> int: ...
    def fetched_bytes(self) -> int: ...


class PollControl(Protocol):
    """A `Poller`, without the methods that start and end it."""

    may_lack_news: bool

    async def poll(self, *, whole: bool = False) -> bool: ...
    async def hear_news(self) -> None: ...
    def want_fresh(self, max_age_s: float) -> None: ...
    def watching(self, interest: Interest = Interest.ALL) -> AbstractContextManager[None]: ...
    def note_read(self) -> bool: ...
    def wake(self) -> None: ...
    async def rest(self, seconds: float) -> None: ...


class Rebuilder:
    """Changes the local copy with no `head` to follow, as only a recovery may. Nothing that it applies is confirmed."""

    def __init__(self, client: BucketClient, local: LocalCopy, replica: Replica) -> None:
        self._client, self._local, self._replica = client, local, replica
        self.is_dry_run = False  # then the copy is a clone, and the real one stays as it is

    async def apply(self, frames: list[Frame]) -> None:
        await self._replica.catch_up.apply(frames, self._replica.store_id, confirmation=None)

    async def restore(self, head: Head, proved: Position | None) -> None:
        """`proved` is in its log. Without one, it passes whatever the checkout has shown or saved."""
        from bucketlog.replica.restore import restore

        proof = self._replica.proof_in(head, proved) if proved else None
        await restore(self._client, self._local, head, confirmation=None, proof=proof)

    async def restore_on_demand(self, head: Head) -> None:
        await self._replica.catch_up.rebuild(head, keep=())

    async def pass_reset(self, head: Head) -> None:
        """`head` ends with one that follows the copy. Of a layered one, it needs and trusts only its own layer."""
        from bucketlog.local.staging import StagedCopy
        from bucketlog.replica.restore import Plan, restore
        from bucketlog.replica.routes import Overlay
        from bucketlog.stored_log.snapshots import read_numbered_manifest

        snapshot, plan = head.index.snapshots[-1], None
        if layers := (await read_numbered_manifest(self._client, snapshot)).layers:
            stage = await self._client.env.offload(partial(StagedCopy.of_live_copy, self._local))
            plan = Plan(stage, [Overlay(stage.position.round, layers[-1].tables, stage.position, is_reset=True)])
        proof = self._replica.proof_in(head, self._local.files.state().position)
        await restore(self._client, self._local, head, confirmation=None, plan=plan, proof=proof)

    async def keep_copy(self) -> None:
        """Saves the local copy, before a recovery replaces records that it cannot compare with the log."""
        if not self.is_dry_run:
            await self._replica.catch_up.keep_copy()

    async def relocate(self, bucket: BucketHandle) -> None:
        """Read and write at another place from now on, as will the checkout's later processes."""
        await self._replica.relocate(bucket)
