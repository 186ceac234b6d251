"""Says which files are live: those that a kept snapshot or round names."""

import math
from collections.abc import Callable, Container, Iterable

from bucketlog.bucket.client import BucketClient, DamagedObject
from bucketlog.local.pieces import Piece
from bucketlog.protocol import files
from bucketlog.protocol.encoding import unpack
from bucketlog.protocol.head import Head
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.segments import SegmentRef
from bucketlog.stored_log.ranges import read_span
from bucketlog.stored_log.rounds import read_segment
from bucketlog.stored_log.snapshots import read_part
from bucketlog.tasks import run_each

LOST_FILE_ADVICE = (
    "A file cannot be made again: copy its objects from a backup. "
    "Or delete or replace its record, and run `bucketlog gc --keep-history 0`."
)
_LISTS_AT_ONCE = 32


async def live_files(
    client: BucketClient, head: Head, tables: Iterable[PartRef], below: float = math.inf, passed: Container[str] = ()
) -> set[str]:
    """The ids of those that are named `below` that round. Raises unless every list was read.

    `tables` are those of all its snapshots. Objects in `passed` are not read, since the caller has their files already.
    """
    ids = set[str]()

    def add(named: Iterable[str]) -> None:
        ids.update(id for id in named if files.round_of(id) < below)

    async def add_table(ref: PartRef) -> None:
        add(await files_of_table(client, ref))

    async def add_segment(ref: SegmentRef) -> None:
        frames = await read_segment(client, head.position.store_id, ref)
        add(id for frame in frames if frame.round > head.index.history_round for id in frame.file_ids())

    if listing := {ref.key: ref for ref in tables if ref.files and ref.key not in passed}:
        await run_each(listing.values(), add_table, _LISTS_AT_ONCE)
    segments = [ref for ref in head.index.segments if ref.oldest_file is not None and ref.oldest_file < below]
    if segments:
        await run_each([ref for ref in segments if ref.key not in passed], add_segment)
    add(id for frame in head.frames if frame.round > head.index.history_round for id in frame.file_ids())
    return ids


async def files_of_table(client: BucketClient, ref: PartRef) -> list[str]:
    """Of one that has any."""
    span = Piece.at(ref.files).span()
    listed = await read_span(client, ref.key, span) or (await read_part(client, ref))[span.start : span.end]
    return unpack(listed, list[str])


async def dead_piece_test(
    client: BucketClient, head: Head, tables: Iterable[PartRef], on_damage: Callable[[DamagedObject], object] = bool
) -> Callable[[str], bool]:
    """For the keys of pieces. It passes only those which no later `head` can name either, and after damage none."""
    floor = head.index.file_floor
    try:
        live = set(map(files.stem_of, await live_files(client, head, tables, floor)))
    except DamagedObject as damage:  # collecting is how that is got rid of
        on_damage(damage)
        return lambda _: False
    return lambda key: (stem := files.stem_in(key)) is not None and files.round_of(stem) < floor and stem not in live
