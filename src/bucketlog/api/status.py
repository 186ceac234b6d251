"""A checkout's position and health."""

from typing import Literal

from msgspec import Struct

from bucketlog.api.base import AsyncBase, BlockingBase, blocking
from bucketlog.checkout import kept_copies
from bucketlog.errors import Diverged, Unavailable
from bucketlog.protocol.head import Head

SyncState = Literal["current", "offline", "unreachable", "diverged"]


class BucketStatus(Struct, frozen=True):
    snapshot_commit: int  # of the newest snapshot
    snapshot_bytes: int
    log_bytes: int  # after that snapshot
    oldest_commit: int  # that `get_at` and `rewind` can reach
    combining: bool  # whether writers post to a combiner, rather than each replace `head`
    writers: int  # that the combiner has heard from lately
    poll_s: float  # how often an awake checkout asks for news
    history_s: float  # how much history the store keeps

    @classmethod
    def of(cls, head: Head) -> "BucketStatus":
        index, newest = head.index, head.index.snapshots[-1]
        return cls(
            snapshot_commit=newest.commit,
            snapshot_bytes=newest.size,
            log_bytes=head.replay_bytes(),
            oldest_commit=index.snapshots[0].commit,
            combining=bool(head.combining.combiner),
            writers=head.combining.crowd,
            poll_s=index.poll_s,
            history_s=index.history_s,
        )


class Status(Struct, frozen=True):
    commit: int
    lineage: str
    digest: str
    url: str
    path: str
    state: SyncState
    problem: str | None  # why it is unreachable or diverged
    confirmed_age_s: float | None  # since the bucket last confirmed the copy; None after a reboot or divergence
    changed_at: float  # Unix seconds, by the bucket's clock
    disk_bytes: int
    bucket: BucketStatus | None  # None unless the state is "current"
    kept_copies: list[str]  # of earlier states that were too old to compare with the log


class AsyncHealth(AsyncBase):
    @property
    def is_combining(self) -> bool:
        """Whether this process is landing other writers' proposals just now."""
        return self._checkout.health.is_combining

    async def status(self, *, offline: bool = False) -> Status:
        """Catch up, unless `offline`, and describe the checkout. Trouble with the bucket is reported, not raised."""
        checkout = self._checkout
        state: SyncState = "offline"
        bucket = problem = None
        if not offline:
            try:
                state, bucket = "current", BucketStatus.of(await checkout.head())
            except (Unavailable, Diverged) as error:
                state, problem = "diverged" if isinstance(error, Diverged) else "unreachable", str(error)
        held = await checkout.read(lambda view: view.status, None)
        return Status(
            commit=held.position.commit,
            lineage=held.position.lineage.hex(),
            digest=held.position.digest.hex(),
            url=checkout.bucket.url,
            path=str(checkout.folder.parent),
            state=state,
            problem=problem,
            confirmed_age_s=None if held.confirmed_at is None else max(0, checkout.env.now() - held.confirmed_at),
            changed_at=held.position.time,
            disk_bytes=checkout.disk_bytes(),
            bucket=bucket,
            kept_copies=list(map(str, kept_copies(checkout.folder))),
        )


class Health(BlockingBase):
    status = blocking(AsyncHealth.status)
