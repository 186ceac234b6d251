"""Checks every byte of a local copy, or of everything that `head` refers to."""

from collections.abc import Awaitable, Callable
from functools import partial
from itertools import pairwise

from bucketlog.bucket.client import Missing
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.local.fold import recounted_digest
from bucketlog.places.whereabouts import original_of
from bucketlog.protocol.frames import Frame, attachment_writes
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import PartRef, total_digest
from bucketlog.protocol.segments import SegmentRef
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.kept_records import require_kept_records
from bucketlog.snapshots.live_records import require_live_records
from bucketlog.snapshots.reports import Verification
from bucketlog.stored_log.put_back import require_not_put_back
from bucketlog.stored_log.rounds import read_attachments, read_segment
from bucketlog.stored_log.snapshots import read_manifest, read_numbered_manifest, read_part
from bucketlog.tasks import Progress, run_each, unreported

_PASSES = 4
_PROBLEMS_SHOWN = 10


async def verify_checkout(checkout: Checkout) -> Verification:
    """Damage is repaired from the bucket."""
    check = partial(checkout.env.offload, partial(checkout.local.check, thorough=True))
    repaired = checkout.health.is_damaged
    with checkout.noting_damage():
        await check()
        await require_kept_records(checkout)
    repaired |= checkout.health.is_damaged
    position = await checkout.sync()
    if repaired:
        await check()
    return Verification(position.commit, position.lineage.hex(), repaired, 0, 0)


async def verify_bucket(checkout: Checkout, progress: Progress | None) -> Verification:
    """An object that seems to be gone is a problem only if a later head still refers to it."""
    inspection = _Inspection(checkout, progress)
    suspected: list[str] = []
    for _ in range(_PASSES):
        head = await checkout.head()
        problems = await inspection.problems_of(head)
        if not original_of(checkout.bucket, head.index.home, checkout.folder):
            await require_not_put_back(checkout.client, head)
        if not problems:
            position, sizes = head.position, inspection.sizes
            return Verification(position.commit, position.lineage.hex(), False, len(sizes), sum(sizes.values()))
        if set(problems) <= set(suspected):
            break
        suspected = problems
    else:
        raise Unavailable(
            "Upkeep kept replacing the objects that were being checked", advice="Run `bucketlog verify` again."
        )
    shown = "".join(f"\n- {problem}" for problem in problems[:_PROBLEMS_SHOWN])
    raise Corrupt(
        f"The bucket has {len(problems)} problem{'s' * (len(problems) > 1)}:{shown}\n"
        "From a checkout that is up to date, `bucketlog snapshot --full` lets others join again, and "
        "`bucketlog gc --keep-history 0` then drops the damaged history."
    )


class _Inspection:
    """Objects that have passed are not read again in a later pass."""

    def __init__(self, checkout: Checkout, progress: Progress | None) -> None:
        self._checkout = checkout
        self._client = checkout.client
        self._progress = progress or unreported
        self.sizes: dict[str, int] = {}
        self._ends: dict[str, tuple[bytes, bytes]] = {}  # the chain before and after each segment
        self._problems: list[str] = []
        self._done_bytes = self._total_bytes = 0

    async def problems_of(self, head: Head) -> list[str]:
        index, self._problems = head.index, []
        parts: dict[str, PartRef] = {}
        await run_each(index.snapshots, lambda ref: self._noting(ref.key, partial(self._manifest, ref, parts)))
        objects: list[PartRef | SegmentRef] = [*parts.values(), *index.segments]
        self._total_bytes = self._done_bytes + sum(ref.size for ref in objects if ref.key not in self.sizes)
        await run_each(parts.values(), lambda ref: self._object(ref, partial(read_part, self._client, ref)))
        await run_each(index.segments, lambda ref: self._object(ref, partial(self._segment, head, ref)))
        await self._noting("head", partial(self._frames, head, head.frames))
        if not self._problems:
            await self._noting("the log", partial(self._chain, head))
            await self._noting("the newest snapshot", partial(self._replay, head))
            await self._noting("the newest snapshot", partial(self._live_records, index.snapshots[-1]))
        return sorted(self._problems)

    async def _noting(self, what: str, check: Callable[[], Awaitable[object]]) -> bool:
        try:
            await check()
        except Missing as error:  # it names the object, which tells one pass's loss from the next one's
            self._problems.append(f"{what}, or an object that it refers to, cannot be found ({error.problem})")
        except Corrupt as error:
            cause = error.__cause__ if isinstance(error.__cause__, Corrupt) else error
            self._problems.append(f"{what} is damaged ({cause.problem})")
        else:
            return True
        return False

    async def _object(self, ref: PartRef | SegmentRef, check: Callable[[], Awaitable[object]]) -> None:
        if ref.key not in self.sizes and await self._noting(ref.key, check):
            self.sizes[ref.key] = ref.size
            self._done_bytes += ref.size
            self._progress(self._done_bytes, self._total_bytes)

    async def _manifest(self, snapshot: SnapshotRef, parts: dict[str, PartRef]) -> None:
        manifest = await read_manifest(self._client, snapshot)
        if not snapshot.reset_commit and total_digest(manifest.tables) != snapshot.position.digest:
            raise Corrupt("its parts do not add up to the log's digest")
        parts.update({part.key: part for part in manifest.objects})

    async def _segment(self, head: Head, ref: SegmentRef) -> None:
        frames = await read_segment(self._client, self._checkout.store_id, ref)
        await self._frames(head, frames)
        self._ends[ref.key] = frames[0].previous, frames[-1].chain

    async def _frames(self, head: Head, frames: list[Frame]) -> None:
        before = {snapshot.position.round + 1: snapshot for snapshot in head.index.snapshots}
        for frame in frames:
            if frame.round > head.index.snapshots[0].position.round:
                snapshot = before.get(frame.round)
                if snapshot and not frame.follows(snapshot.position):
                    raise Corrupt(f"round {frame.round} does not follow the snapshot before it")
                if frame.is_reset != bool(snapshot and snapshot.reset_commit):
                    raise Corrupt(f"round {frame.round} and the list of snapshots disagree about a reset")
                for key, payload in (await read_attachments(self._client, self._checkout.store_id, [frame])).items():
                    await self._checkout.env.offload(partial(attachment_writes, payload))
                    self.sizes[key] = len(payload)

    async def _chain(self, head: Head) -> None:
        ends = [self._ends[segment.key] for segment in head.index.segments]
        ends += [(frame.previous, frame.chain) for frame in head.unsealed()]
        if any(before[1] != after[0] for before, after in pairwise(ends)):
            raise Corrupt("its segments do not follow one another")
        if head.index.first_round > head.index.snapshots[0].position.round + 1:
            raise Corrupt("it does not reach back to the oldest snapshot")

    async def _replay(self, head: Head) -> None:
        """As a join would, then working out the digest from the records themselves."""
        checkout = self._checkout
        view = await checkout.view_at(head, head.index.snapshots[-1], head.position.round)
        recount = partial(recounted_digest, checkout.local.scratch(), view.tables)
        if await in_thread(checkout, recount) != head.position.digest:
            raise Corrupt("with the rounds after it, its records do not add up to the log's digest")

    async def _live_records(self, snapshot: SnapshotRef) -> None:
        manifest = await read_numbered_manifest(self._client, snapshot)
        await require_live_records(self._checkout, manifest)
