"""Makes a snapshot of the newest one and the log after it. It reads no part of the base, and no local record."""

import threading
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from functools import partial

from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.local.merge import concatenate, merge
from bucketlog.local.table import Table
from bucketlog.local.table_writer import write_layer
from bucketlog.local.view import Level, Tables
from bucketlog.local.workers import until
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head
from bucketlog.protocol.manifest import Layer, Manifest, total_digest
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import END, Changes, digest_bytes
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.live_records import live_tables
from bucketlog.snapshots.read_back import require_merge_of
from bucketlog.snapshots.scratch_tables import ScratchTables
from bucketlog.snapshots.uploads import Uploaded, Uploader
from bucketlog.stored_log.rounds import read_attachments, read_rounds, split_after_attachments
from bucketlog.stored_log.snapshots import read_numbered_manifest

_MOST_COPIED_BYTES = 256 << 10


async def upload_layered(
    checkout: Checkout, uploader: Uploader, head: Head, own: Sequence[Table] | None = None
) -> Uploaded:
    """The records at `head`, under a reset's `own` layer if there is one. After `Missing`, try a newer `head`."""
    at, index, newest, most = head.position, head.index, head.index.snapshots[-1], checkout.env.tuning.most_layers
    old = await read_numbered_manifest(checkout.client, newest)
    first = first_to_merge(old.layers, most if own is None else 2 * most - 1)  # a reset leaves merging to upkeep
    kept, merged = Manifest(at, old.parts, old.layers[:first]), old.layers[first:]
    scratch = ScratchTables(checkout)
    async with aclosing(changes_between(checkout, head, newest.position, at)) as rounds:  # segments are soon replaced
        runs = await scratch.sort(rounds, reads_back=True)
    live = await live_tables(checkout, scratch, old, runs, own or ())
    runs = [*await scratch.open([ref for layer in merged for ref in layer.tables]), *runs]
    moved = digest_bytes(int.from_bytes(at.digest) - int.from_bytes(total_digest(kept.tables)))

    def write(stop: threading.Event) -> list[Table]:
        sources = partial(Tables([], runs).streams, b"", END)
        made = write_layer(scratch.table_set, until(stop, merge(sources())), moved)
        require_merge_of(sources(), until(stop, Level(made).stream(b"", END)))
        return made

    tables = await in_thread(checkout, write)
    uploaded = await uploader.upload_tables([*(live or ()), *tables, *(own or ())], at, index.floor)
    live_refs, refs = (None, uploaded) if live is None else (uploaded[: len(live)], uploaded[len(live) :])
    after_round = merged[0].after_round if merged else newest.position.round + bool(newest.reset_commit)
    merges = max((layer.merges + 1 for layer in merged), default=0)
    layers = [*kept.layers, Layer(refs[: len(tables)], after_round, at, index.attached_bytes, merges)]
    if own is not None:
        layers.append(Layer(refs[len(tables) :], at.round, None))
    live_file = live[0].read() if live and live[0].ref.size <= _MOST_COPIED_BYTES else b""
    manifest = Manifest(at, old.parts, layers, live_refs, live_file)
    return await uploader.upload_manifest(manifest, at, uploaded, [newest.key])


def first_to_merge(layers: Sequence[Layer], most: int) -> int:
    """The oldest that a new layer takes in. Once there is no room, it takes those that have been merged least often.

    That keeps the bound with the fewest writes of each change, whatever the layers' sizes.
    """
    if len(layers) < most:
        return len(layers)
    first = most - 1
    while first and layers[first - 1].merges <= layers[first].merges:
        first -= 1
    return first


async def changes_between(
    checkout: Checkout, head: Head, before: Position, end: Position
) -> AsyncGenerator[Changes, None]:
    """Of a reset, only those that its round carries."""
    async with aclosing(read_rounds(checkout.client, head, before.round, end.round)) as batches:
        async for frames in batches:
            if not frames[0].follows(before):
                break
            for some in split_after_attachments(frames):
                attachments = await read_attachments(checkout.client, checkout.store_id, some)
                yield await checkout.env.offload(partial(_changes_in, some, attachments))
            before = frames[-1].position(checkout.store_id)
    if before != end:
        raise Corrupt("The bucket's rounds do not lead to its head", advice="Run `bucketlog verify --bucket`.")


def _changes_in(frames: Sequence[Frame], attachments: dict[str, bytes]) -> Changes:
    return concatenate(frame.changes(attachments) for frame in frames)
