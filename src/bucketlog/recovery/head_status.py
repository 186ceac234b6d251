"""What stands at a place: nothing, a store, a backup, a forwarding address or a damaged `head`."""

from collections.abc import Sequence

from msgspec import Struct

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, garbled
from bucketlog.bucket.interface import CREATE, Bucket, Fetched, Hint, Listed, Stored, Unknown
from bucketlog.checkout import Fence
from bucketlog.errors import Corrupt, JoinRefused, LeaseLost
from bucketlog.protocol import names
from bucketlog.protocol.encoding import ENVELOPE_BYTES, FORMATS, Kind, envelope_start, kind_of, unwrap_first
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.places import RECOVERING_NOTICE, Forward, Home, forward_in, handover_in, is_reservation
from bucketlog.protocol.position import Position
from bucketlog.stored_log.spares import rival_of_last

_MISSES_TO_BELIEVE = 4


class HeadStatus(Struct, frozen=True):
    """One look at a place's `head`. That it is missing or damaged is a guess, which a conditional write then tests."""

    replaces: str  # its ETag, or CREATE if it is missing
    body: bytes = b""
    store_id: bytes | None = None  # unless it is missing or damaged
    head: Head | None = None  # a store's or a backup's
    forward: Forward | None = None

    @property
    def is_missing(self) -> bool:
        """Also true if a recovery has left its notice where `head` was missing."""
        return self.replaces == CREATE or self.body.startswith(RECOVERING_NOTICE)

    @property
    def is_backup(self) -> bool:
        """Finished or not."""
        return self.store_id is not None and kind_of(self.body) == Kind.BACKUP

    def is_damaged_forward(self, store_id: bytes) -> bool:
        """A forwarding address has two envelopes, so the start of one outlives a flipped bit."""
        starts = (envelope_start(Kind.CLOSED, store_id, format) for format in FORMATS)
        return self.store_id is None and any(start in self.body for start in starts)

    @property
    def round(self) -> int:
        """How far the store had come here; 0 if nothing says."""
        return self.forward.round if self.forward else self.head.position.round if self.head else 0

    @property
    def last_head(self) -> Head | None:
        """A move leaves it inside the forwarding address."""
        handed_over = self.forward and handover_in(self.body).head
        return HeadBytes(handed_over).whole() if handed_over else self.head

    @property
    def home(self) -> Home | None:
        return self.head.index.home if self.head else None


async def examine(client: BucketClient) -> HeadStatus:
    misses = 0

    async def attempt() -> HeadStatus | Unknown:
        nonlocal misses
        reply = await client.get(names.HEAD)
        if isinstance(reply, Fetched):
            try:
                return _decode(reply)
            except Corrupt as error:
                is_damaged = await client.is_stored(names.HEAD, reply)
                return HeadStatus(reply.etag, reply.body) if is_damaged else garbled(names.HEAD, error)
        misses += reply.hint in (Hint.MISSING, Hint.DENIED)  # under a narrow policy, S3 denies a missing key
        is_missing = misses >= _MISSES_TO_BELIEVE and await client.look_up(names.HEAD) is None
        return HeadStatus(CREATE) if is_missing else reply

    return await client.until_answered(Action.READ, f"read {client.bucket.url}/head", attempt)


async def guess_at_head(client: BucketClient) -> HeadStatus | None:
    """What a `head` that `examine` gave up on seems to be, if that is missing or damaged.

    SeaweedFS can go on listing one that is deleted. MinIO under KMS has no checksum that could prove damage.
    """
    reply = await client.get(names.HEAD)
    if isinstance(reply, Unknown) and reply.hint is not Hint.MISSING:
        return None
    if not isinstance(entry := await client.look_up(names.HEAD), Listed):
        return None
    if isinstance(reply, Unknown):
        return HeadStatus(CREATE)
    try:
        _decode(reply)
    except Corrupt:
        if (entry.etag, entry.size) == (reply.etag, len(reply.body)):
            return HeadStatus(reply.etag, reply.body)
    return None


def sound_head(data: bytes) -> bytes:
    """Raises `Corrupt` unless it is a whole `head` or forwarding address."""
    if forward_in(data):
        handover_in(data)
    else:
        HeadBytes(data).whole()
    return data


def _decode(reply: Fetched) -> HeadStatus:
    etag, body = reply.etag, reply.body
    if forward := forward_in(body):
        handover_in(body)
        return HeadStatus(etag, body, unwrap_first(Kind.CLOSED, body).store_id, forward=forward)
    if kind_of(body) == Kind.BACKUP and len(body) == reply.object_size == ENVELOPE_BYTES:
        return HeadStatus(etag, body, unwrap_first(Kind.BACKUP, body).store_id)
    head = HeadBytes(body).whole()
    return HeadStatus(etag, body, head.position.store_id, head)


async def has_spare_after(client: BucketClient, head: Head) -> bool:
    """Whether a spare or an end mark follows it. Either is stored only once `head` has been replaced."""
    return await client.listed(names.spare_after(head.position)) is not None


async def contradiction_of(client: BucketClient, head: Head) -> bytes:
    """The spare or end mark which shows that `head` was put back, and would stop the next write. Empty if none."""
    if await has_spare_after(client, head) and (now := (await examine(client)).head) and now.position == head.position:
        return await client.read(names.spare_after(head.position), bytes)
    return await rival_of_last(client, head)


async def replace_head(
    client: BucketClient,
    replaces: str,
    body: bytes,
    fences: Sequence[Fence] = (),
    unanswered: list[Unknown] | None = None,
) -> str | None:
    """One try, which gives the new ETag. None proves nothing, so examine the place again.

    It raises `LeaseLost` only if this try was not sent. One that may yet land is added to `unanswered`.
    """
    lost: list[LeaseLost] = []

    def may_send() -> bool:
        try:
            for fence in fences:
                fence.check()
        except LeaseLost as error:
            lost.append(error)
        return not lost

    reply = await client.bucket.put(names.HEAD, body, replaces=replaces, timeout_s=REQUEST_TIMEOUT_S, may_send=may_send)
    if lost and isinstance(reply, Unknown) and reply.hint is Hint.UNSENT:
        raise lost[0]
    if isinstance(reply, Unknown):
        client.note_failure("replace head", reply)
        if unanswered is not None and reply.hint not in (Hint.RACED, Hint.MISSING, Hint.DENIED, Hint.UNSENT):
            unanswered.append(reply)
    return reply.etag if isinstance(reply, Stored) else None


async def keep_head(client: BucketClient, held: Position, body: bytes) -> str | None:
    """Beside its segments, where any later recovery finds it.

    It is named below the new floor, so it stays as long as all else that the recovery leaves behind.
    """
    if not body or is_reservation(body) or body.startswith(RECOVERING_NOTICE):
        return None
    await client.create(key := names.new_object("heads", held, client.env.random), body)
    return key


def forward_between(old: Bucket, new: Bucket, round: int) -> Forward:
    return Forward(new.url, None if new.endpoint == old.endpoint else new.endpoint, round)


def leads_to(old: Bucket, forward: Forward, new: Bucket) -> bool:
    return forward == forward_between(old, new, forward.round)


def is_same_address(one: Bucket, other: Bucket) -> bool:
    return (one.url, one.endpoint) == (other.url, other.endpoint)


def occupied(bucket: Bucket, by: str) -> JoinRefused:
    return JoinRefused(f"{bucket.url} holds {by}, so nothing was changed", advice="Choose an empty prefix.")
