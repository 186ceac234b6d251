"""What the spares in the bucket say of the rounds in a `head`. Nothing here writes."""

from bucketlog.bucket.checksums import is_etag_of
from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.bucket.interface import Listed, Unknown
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMATS, Kind, unwrap, wrap
from bucketlog.protocol.frames import Frame, decode_frames
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import is_end_mark

START_BYTES = 64  # of a spare, which reach past its first frame's chain


async def is_spare_listed(client: BucketClient, key: str, store_id: bytes, frame: Frame) -> bool:
    """MinIO fails every read of an object that has rotted, but still lists its ETag."""
    entry = await client.look_up(key)
    spares = (wrap(Kind.SEGMENT, store_id, frame.lineage, frame.data, format) for format in reversed(FORMATS))
    return isinstance(entry, Listed) and any(is_etag_of(spare, entry.etag) for spare in spares)


async def seems_absent(client: BucketClient, key: str) -> bool:
    """By one try, so it is only a reason to look further."""
    return isinstance(reply := await client.get_start(key, 1), Unknown) and reply.may_be_missing


async def read_rival(client: BucketClient, key: str, store_id: bytes, frame: Frame) -> bytes | None:
    """None if nothing has that name. A spare that has rotted is no rival, since it must not stop the log."""

    def judge(data: bytes) -> bytes:
        if is_end_mark(data):
            return data
        theirs = decode_frames(unwrap(Kind.SEGMENT, store_id, data))[0]
        return data if theirs.previous == frame.previous and theirs.chain != frame.chain else b""

    try:
        return await client.read(key, judge)
    except DamagedObject:
        return b""
    except Missing:
        return None


async def rival_of_last(client: BucketClient, head: Head) -> bytes:
    """The other round or the end mark that has the name of its last round's spare; empty if none. It only reads."""
    if not head.frames:
        return b""
    key, store_id = spare_of(head, frame := head.frames[-1]), head.position.store_id
    if await is_spare_listed(client, key, store_id, frame):
        return b""
    return await read_rival(client, key, store_id, frame) or b""


async def is_emptied(client: BucketClient, head: Head) -> bool:
    """Whether the store needs more than that `head`, and has lost it, and its anchor too."""
    needed = head.index.snapshots[-1].key or next((segment.key for segment in head.index.segments), "")
    return bool(needed) and not (await client.listed(needed) or await client.listed(names.ANCHOR))


def spares_of_unsealed(head: Head) -> set[str]:
    """Those that show up a rival of a round which no segment has yet."""
    return {spare_of(head, frame) for frame in head.unsealed()}


def spare_of(head: Head, frame: Frame) -> str:
    return names.spare(parent_lineage(head, frame), frame.round, frame.previous)


def parent_lineage(head: Head, frame: Frame) -> bytes:
    """A rewind's round has a new lineage, which a rival of it would not."""
    forks = (lineage.fork for lineage in head.index.lineages if lineage.id == frame.lineage)
    return next((fork.lineage for fork in forks if fork and fork.round == frame.round - 1), frame.lineage)
