"""Checks every byte of a local copy, or of everything that the store needs in the bucket."""

from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import pairwise

from bucketlog.bucket.client import Missing
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, DiskError, Unavailable
from bucketlog.local.fold import recounted_digest
from bucketlog.places.whereabouts import original_of
from bucketlog.protocol import divergence, files, names
from bucketlog.protocol.encoding import Kind, unwrap
from bucketlog.protocol.frames import Frame, attachment_writes, decode_frames
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import PartRef, total_digest
from bucketlog.protocol.names import TRAIL
from bucketlog.protocol.places import STOP_NOTICE, forward_in, is_end_mark
from bucketlog.protocol.position import Position
from bucketlog.protocol.segments import SegmentRef
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.kept_records import require_kept_records
from bucketlog.snapshots.live_records import require_live_records
from bucketlog.snapshots.reports import Verification
from bucketlog.stored_log.live_files import LOST_FILE_ADVICE, live_files
from bucketlog.stored_log.put_back import require_not_put_back
from bucketlog.stored_log.rounds import read_attachments, read_segment
from bucketlog.stored_log.snapshots import read_manifest, read_numbered_manifest, read_part
from bucketlog.stored_log.trail import decode_trail
from bucketlog.tasks import Progress, run_each, unreported

_PASSES = 4
_PROBLEMS_SHOWN = 10
_REPAIR = (
    "From a checkout that is up to date, `bucketlog snapshot --full` lets others join again, and "
    "`bucketlog gc --keep-history 0` then drops the damaged history."
)


async def verify_checkout(checkout: Checkout) -> Verification:
    """Damage is repaired from the bucket."""
    check = partial(checkout.env.offload, partial(checkout.local.check, thorough=True))
    repaired = checkout.health.is_damaged
    with checkout.noting_damage():
        await check()
        await require_kept_records(checkout)
    repaired |= checkout.health.is_damaged
    try:
        position = await checkout.sync()
    except DiskError:  # a sound copy can be compared with the log without storing anything
        if repaired or not await _is_in_log(checkout, position := checkout.position):
            raise
    if repaired:
        await check()
    return Verification(position.commit, position.lineage.hex(), repaired, 0, 0)


async def _is_in_log(checkout: Checkout, held: Position) -> bool:
    head = await checkout.client.read(names.HEAD, _open_head)
    if head is None:
        return False
    divergence.require_not_ahead(held, head.position)
    return await checkout.is_proven_prefix(held, head)


def _open_head(data: bytes) -> Head | None:
    return None if data.startswith(STOP_NOTICE) or forward_in(data) else HeadBytes(data).whole()


async def verify_bucket(
    checkout: Checkout, progress: Progress | None, inspect_more: Callable[[Checkout, "Inspection"], Awaitable[None]]
) -> Verification:
    """An object that seems to be gone is a problem only if a later head still refers to it."""
    inspection = Inspection(checkout, progress)
    suspected: list[str] = []
    for _ in range(_PASSES):
        head = await checkout.head()
        await inspection.look_at(head)
        if not inspection.problems:  # or the records that it reads may be wrong
            await inspect_more(checkout, inspection)
        problems = sorted(inspection.problems)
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
    advice = "\n".join(sorted(set(inspection.problems.values())))
    raise Corrupt(f"The bucket has {len(problems)} problem{'s' * (len(problems) > 1)}:{shown}\n{advice}")


class Inspection:
    """Objects that have passed are not read again in a later pass."""

    def __init__(self, checkout: Checkout, progress: Progress | None) -> None:
        self._checkout = checkout
        self._client = checkout.client
        self._progress = progress or unreported
        self.sizes: dict[str, int] = {}
        self._ends: dict[str, tuple[bytes, bytes]] = {}  # the chain before and after each segment
        self.problems: dict[str, str] = {}  # of the last pass, each with its advice
        self._done_bytes = self._total_bytes = 0

    async def look_at(self, head: Head) -> None:
        index, self.problems = head.index, {}
        parts: dict[str, PartRef] = {}
        await run_each(index.snapshots, lambda ref: self.noting(ref.key, partial(self._manifest, ref, parts)))
        objects: list[PartRef | SegmentRef] = [*parts.values(), *index.segments]
        self._total_bytes = self._done_bytes + sum(ref.size for ref in objects if ref.key not in self.sizes)
        await run_each(parts.values(), lambda ref: self._object(ref, partial(read_part, self._client, ref)))
        await run_each(index.segments, lambda ref: self._object(ref, partial(self._segment, head, ref)))
        await self.noting("head", partial(self._frames, head, head.frames))
        if not self.problems:
            await self.noting("the log", partial(self._chain, head))
            await self.noting("the newest snapshot", partial(self._replay, head))
            await self.noting("the newest snapshot", partial(self._live_records, index.snapshots[-1]))
            await self.noting("a list of files", partial(self._files, head, parts.values()))
        await run_each([TRAIL, *_spare_keys(head)], lambda key: self.noting(key, partial(self._reserve, key)))

    async def noting(self, what: str, check: Callable[[], Awaitable[object]], advice: str = _REPAIR) -> bool:
        try:
            await check()
        except Missing as error:  # it names the object, which tells one pass's loss from the next one's
            self.problems[f"{what}, or an object that it refers to, cannot be found ({error.problem})"] = advice
        except Corrupt as error:
            cause = error.__cause__ if isinstance(error.__cause__, Corrupt) else error
            self.problems[f"{what} is damaged ({cause.problem})"] = advice
        else:
            return True
        return False

    async def _object(self, ref: PartRef | SegmentRef, check: Callable[[], Awaitable[object]]) -> None:
        if ref.key not in self.sizes and await self.noting(ref.key, check):
            self.sizes[ref.key] = ref.size
            self._done_bytes += ref.size
            self._progress(self._done_bytes, self._total_bytes)

    async def _files(self, head: Head, tables: Iterable[PartRef]) -> None:
        async def read(key: str) -> None:
            self.sizes[key] = len(await self._client.read(key, partial(files.unwrap_piece, key)))
            self._done_bytes += self.sizes[key]
            self._progress(self._done_bytes, 0)

        async def inspect(piece: tuple[str, str]) -> None:
            await self.noting(f"the file with the id {piece[0]}", partial(read, piece[1]), LOST_FILE_ADVICE)

        if ids := sorted(await live_files(self._client, head, tables)):
            await run_each(((id, key) for id in ids for key in files.piece_keys(id) if key not in self.sizes), inspect)

    async def _reserve(self, key: str) -> None:
        """The trail or a spare. A sound store may lack either."""

        def decode(data: bytes) -> object:
            if key == TRAIL:
                return decode_trail(self._checkout.store_id, data)
            return is_end_mark(data) or decode_frames(unwrap(Kind.SEGMENT, self._checkout.store_id, data))

        with suppress(Missing):
            if await self._client.listed(key):
                await self._client.read(key, decode)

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


def _spare_keys(head: Head) -> list[str]:
    """Either name that the spare of a round which no segment holds may have."""
    unsealed = head.unsealed()
    return [names.spare(it.lineage, it.round, chain) for it in unsealed for chain in (it.chain, it.previous)]
