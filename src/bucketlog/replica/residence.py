"""Whether the place that a checkout reads is its store's home, and following the store when it has moved."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, json
from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Bucket, Listed
from bucketlog.bucket.moves import find_moved as find_moved
from bucketlog.errors import NeedsUpgrade, NotLive, Unavailable
from bucketlog.local.disk import replace_file
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMAT_VERSION
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index
from bucketlog.protocol.places import Home
from bucketlog.replica.clones import is_another_server

_NOTICE_S = 2.0
_NOTE = "home"


async def anchored_at(client: BucketClient) -> float | None:
    """When the anchor was written at this place, by its server's clock. None if it is not listed."""
    entry = await client.listed(names.ANCHOR)
    return entry.modified if entry else None


async def has_remains(client: BucketClient) -> bool:
    """Whether the place shows any trace of a store. An anchor alone is left by an `init` that got no further."""
    for trace in names.HEAD, names.LINEAGES, names.INBOX, names.HEARTBEATS:
        async for entries in client.pages(trace):
            keys = (entry.key for entry in entries if not entry.key.startswith(trace + names.PROBES))  # `doctor`'s
            if any(key != names.ANCHOR and (key == trace or trace.endswith("/")) for key in keys):
                return True
    # The anchor shows up a listing that is falsely empty.
    return bool(await client.listed(names.ANCHOR)) and len(await client.whole_listing(names.LINEAGES)) != 1


async def new_home(client: BucketClient) -> Home:
    """The client's place, ready to be named in `head`."""
    if not isinstance(
        await client.look_up(names.ANCHOR), Listed
    ):  # only its date matters, and its bytes may have rotted
        await client.create(names.ANCHOR, b"bucketlog: the date of this object tells the store from a copy of it\n")
    if (anchored := await anchored_at(client)) is None:
        raise client.unavailable(f"find {names.ANCHOR} in the listing")
    if anchored.is_integer():  # S3's dates are whole seconds, and no copy may be made within the anchor's
        await asyncio.sleep(min(1.0, anchored + 1 - client.fine_time()))
    return Home(client.bucket.url, client.bucket.endpoint, anchored)


async def is_at(client: BucketClient, home: Home) -> bool:
    """The same URL at another endpoint may be the same bucket or a copy of it, and only the anchor can tell."""
    if home.is_backup or home.url != client.bucket.url:
        return False
    return home.endpoint == client.bucket.endpoint or await anchored_at(client) == home.anchored_at


async def original_of(client: BucketClient, home: Home | None) -> Home | None:
    """The home that a place's `head` names, if that place is only a copy of it."""
    return home if home and not await is_at(client, home) else None


def describe_copy(bucket: Bucket, home: Home) -> tuple[str, str]:
    """What it is, and what to do."""
    server = "" if home.endpoint == bucket.endpoint else f" on {home.endpoint or 'AWS'}"
    return (
        f"{bucket.url} is a {'backup' if home.is_backup else 'copy'} of the store at {home.url}{server}, "
        "so it takes no write, lease or job",
        f"Work in the original. If that is lost, `bucketlog recover --to {bucket.url}` makes this one live.",
    )


def not_home(bucket: Bucket, home: Home) -> NotLive:
    problem, advice = describe_copy(bucket, home)
    return NotLive(f"{problem}. Nothing was written", advice=advice)


def require_format(bucket: Bucket, head: Head) -> None:
    if head.format != FORMAT_VERSION:
        raise NeedsUpgrade(
            f"{bucket.url} is in format {head.format}, which this release only reads. Nothing was written",
            advice="Run `bucketlog upgrade`, after which older releases stop.",
        )


class Whereabouts(Struct, frozen=True):
    """What a checkout last found at its place. Once `head` is lost, nothing else tells the store from a copy."""

    url: str
    endpoint: str
    is_home: bool
    home: Home | None = None  # as `head` named it
    came_from: str | None = None  # the endpoint at which it last knew the store, until this one is shown to be the same
    is_clone: bool = False  # this one was shown not to be

    @property
    def last_known_at(self) -> str | None:
        """The endpoint at which it last knew the store."""
        return self.endpoint if self.is_home and self.came_from is None else self.came_from

    def home_for(self, bucket: Bucket) -> Home | None:
        """Under the name by which this checkout reached it."""
        if self.home and self.url != bucket.url:  # it has followed the store here since
            return Home(bucket.url, self.endpoint, 0)
        return Home(self.url, self.endpoint, self.home.anchored_at if self.home else 0) if self.is_home else self.home


async def note_whereabouts(client: BucketClient, folder: Path, home: Home | None) -> bool:
    """Whether the client's place is the home that its `head` names. The checkout remembers both."""
    return (await _note_whereabouts(client, folder, home)).is_home


async def _note_whereabouts(client: BucketClient, folder: Path, home: Home | None) -> Whereabouts:
    found = Whereabouts(client.bucket.url, client.bucket.endpoint, not await original_of(client, home), home)
    if (known := recall_whereabouts(folder)) and home and known.home == home and found.endpoint != home.endpoint:
        came_from = known.last_known_at
        if came_from != found.endpoint:
            found = replace(found, came_from=came_from, is_clone=known.is_clone and known.endpoint == found.endpoint)
    _remember(client, folder, found)
    return found


def _remember(client: BucketClient, folder: Path, found: Whereabouts) -> None:
    with suppress(OSError):
        replace_file(folder / _NOTE, json.encode(found), str(client.env.process_id()))


def recall_whereabouts(folder: Path) -> Whereabouts | None:
    with suppress(OSError, ValueError):
        if (note := (folder / _NOTE).read_bytes()).startswith(b"s3://"):  # as earlier releases wrote it
            url, _, endpoint = os.fsdecode(note).partition(" ")
            return Whereabouts(url, endpoint, is_home=True)
        return json.decode(note, type=Whereabouts)
    return None


async def cloned_from(client: BucketClient, known: Whereabouts | None) -> str | None:
    """The endpoint at which the checkout last knew the store, if the client's is shown to be a clone of it."""
    endpoint = client.bucket.endpoint
    if not (known and known.home and known.last_known_at) or endpoint in (known.home.endpoint, known.last_known_at):
        return None
    is_clone = await is_another_server(client, known.last_known_at)
    if is_clone is None:
        is_clone = known.is_clone and known.endpoint == endpoint
    return known.last_known_at if is_clone else None


class Residence:
    """Keeps writes away from a copy. What a checkout has found holds only while `head` names the same home."""

    def __init__(self, client: BucketClient, folder: Path) -> None:
        self._client = client
        self._folder = folder
        self._examining = asyncio.Lock()
        self._approved: Bucket | None = None
        self._home: Home | None = None  # that was found to be there
        self._noticed: Home | None = None

    async def require(self, whole_head: Callable[[], Awaitable[Head]]) -> None:
        """Raises `NotLive` at a copy, before anything is sent. A place that has become one is caught by `examine`."""
        if self._approved is self._client.bucket:
            return
        async with self._examining:
            bucket, known = self._client.bucket, recall_whereabouts(self._folder)
            is_settled = known and known.is_home and known.came_from is None
            if known and is_settled and (known.url, known.endpoint) == (bucket.url, bucket.endpoint):
                self._approved, self._home = bucket, known.home
            elif self._approved is not bucket:
                try:
                    await self.examine((await whole_head()).index)
                except Unavailable as error:
                    raise Unavailable(f"Nothing was written. {error.problem}", advice=error.advice) from error

    async def examine(self, index: Index) -> None:
        """Before each round. Raises `NotLive` at a copy, and waits for nothing unless the home has changed."""
        bucket, home = self._client.bucket, index.home
        if self._approved is bucket and home == self._home:
            return
        found = await _note_whereabouts(self._client, self._folder, home)
        self._approved = None
        if home and not found.is_home:
            raise not_home(bucket, home)
        if found.came_from is not None:
            await self._require_no_clone(found)
        self._approved, self._home = bucket, home

    async def _require_no_clone(self, found: Whereabouts) -> None:
        if came_from := await cloned_from(self._client, found):
            _remember(self._client, self._folder, replace(found, is_clone=True))
            raise NotLive(
                f"{found.url} on {found.endpoint} is a clone of the store on {came_from}, "
                "so it takes no write, lease or job. Nothing was written",
                advice=f"Work in the original. If that is shut off for good, remove {self._folder / _NOTE}.",
            )
        _remember(self._client, self._folder, replace(found, came_from=None, is_clone=False))

    async def notice(self, home: Home | None) -> None:
        """A checkout that only reads must know the home too, or it could not recover the store. No read waits long."""
        if home and home != self._noticed:
            self._noticed, known = home, recall_whereabouts(self._folder)
            if known is None or known.home != home:
                with suppress(Unavailable, TimeoutError):
                    await asyncio.wait_for(note_whereabouts(self._client, self._folder, home), _NOTICE_S)
