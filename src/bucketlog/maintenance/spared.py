"""Finds an erasure's late uploads among the objects that a later recovery has left behind, which are spared."""

from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.bucket.interface import Listed
from bucketlog.errors import Unavailable
from bucketlog.protocol import files, names
from bucketlog.protocol.encoding import Kind, unwrap
from bucketlog.protocol.frames import Frame, decode_frames
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.manifest import PartRef, decode_manifest
from bucketlog.protocol.places import STOP_NOTICE, forward_in, handover_in, is_end_mark
from bucketlog.recovery.erased import ends_by
from bucketlog.stored_log.live_files import files_of_table
from bucketlog.stored_log.rot import with_way_out
from bucketlog.tasks import run_each


async def erased_among_spared(
    client: BucketClient, store_id: bytes, base: str, chain: bytes, erased: int, spared_below: int
) -> list[Listed]:
    """The place may hold another history, whose rounds say nothing, unless it has the `base` which the erasure kept,
    or a round that goes on from that base's `chain`. The store itself may still name the files' pieces among them.
    """
    listed = {entry.key: entry for entry in await client.whole_listing(names.LINEAGES)}
    rounds = {key: round for key in listed if (round := names.round_of(key)) is not None and round < spared_below}
    is_same_history = base in rounds
    ended = {key for key, round in rounds.items() if ends_by(erased, key, round)}
    unused = {key for key, round in rounds.items() if round <= erased and ("/parts/" in key or "/attachments/" in key)}
    has_files = any(key.startswith(names.FILES) for key in listed)
    listed |= {entry.key: entry for entry in (await client.whole_listing(names.FILES) if has_files else ())}
    pieces = {key for key in listed if (round := files.round_in(key)) is not None and round <= erased}
    tables: dict[str, PartRef] = {}

    def used_by(key: str, data: bytes) -> list[str]:
        nonlocal is_same_history
        if "/snapshots/" in key:
            parts = decode_manifest(store_id, data).objects
            tables.update({part.key: part for part in parts if part.files and part.key in listed})
            return [part.key for part in parts]
        frames = _frames_in(store_id, key, data)
        is_same_history |= any(frame.previous == chain for frame in frames)
        keep_files(id for frame in frames for id in frame.file_ids())
        return [attachment for frame in frames for attachment in frame.attachment_keys()]

    def keep_files(ids: Iterable[str]) -> None:
        pieces.difference_update(key for id in ids for key in files.piece_keys(id))

    async def keep_files_of(table: PartRef) -> None:
        with suppress(DamagedObject):
            keep_files(await files_of_table(client, table))

    async def keep_used_by(key: str) -> None:
        try:
            with suppress(DamagedObject):  # it may be why the store was recovered
                unused.difference_update(await client.read(key, partial(used_by, key)))
        except Missing:
            raise
        except Unavailable as error:
            if "/heads/" in key:  # it may have been kept damaged, which not every server can prove
                advice = f"Try again. If {client.bucket.url}/{key} is damaged or lost for good, delete that object."
                raise Unavailable(error.problem, advice=advice) from error
            raise await with_way_out(client, key, error) from error

    kept = [key for key in rounds if key not in ended and not key.endswith(names.outline_of(""))]
    if pieces or any("/attachments/" in key or not is_same_history for key in ended | unused):
        await run_each([key for key in kept if "/segments/" in key or "/heads/" in key], keep_used_by)
    if not is_same_history:
        return []
    if pieces or any("/parts/" in key for key in unused):
        await run_each([key for key in kept if "/snapshots/" in key], keep_used_by)
        await run_each(tables.values(), keep_files_of)
    return [listed[key] for key in sorted(ended | unused | pieces)]


def _frames_in(store_id: bytes, key: str, data: bytes) -> list[Frame]:
    if "/segments/" in key:
        return [] if is_end_mark(data) else decode_frames(unwrap(Kind.SEGMENT, store_id, data))
    if data.startswith(STOP_NOTICE) or (forward_in(data) and not (data := handover_in(data).head)):
        return []
    return HeadBytes(data).whole().frames
