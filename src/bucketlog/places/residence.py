"""Whether the place that a checkout reads is its store's home, and following the store when it has moved."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import aclosing, contextmanager
from pathlib import Path

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import CREATE, WHATEVER, Bucket, Listed
from bucketlog.errors import Corrupt, NeedsUpgrade, NotLive, Unavailable
from bucketlog.places.aliases import is_alias
from bucketlog.places.whereabouts import forget_alias, is_at, listed_name, note_whereabouts, recall_whereabouts
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMAT_VERSION
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.index import Index
from bucketlog.protocol.places import CLEARED_ANCHOR, FIRST_ANCHOR, Home, show_endpoint
from bucketlog.protocol.position import Position


async def has_remains(client: BucketClient) -> bool:
    """Whether the place shows any trace of a store. An anchor alone is left by an `init` that got no further."""
    for trace in names.HEAD, names.LINEAGES, names.INBOX, names.HEARTBEATS:
        async for entries in client.pages(trace):
            keys = (entry.key for entry in entries if not entry.key.startswith(trace + names.PROBES))  # `doctor`'s
            if any(key != names.ANCHOR and (key == trace or trace.endswith("/")) for key in keys):
                return True
    # The anchor shows up a listing that is falsely empty.
    return bool(await client.listed(names.ANCHOR)) and len(await client.whole_listing(names.LINEAGES)) != 1


async def new_home(client: BucketClient, endpoints: Sequence[str] = (), anchor: bytes | None = None) -> Home:
    """The client's place, ready to be named in `head`, with these names for its server or else the client's own.

    `anchor` is stored only if the place has none: one that is there may guard a store that is live by now.
    """
    if not isinstance(await client.look_up(names.ANCHOR), Listed):  # its bytes may have rotted
        try:
            await client.swap(names.ANCHOR, anchor or FIRST_ANCHOR, CREATE)
        except Unavailable:
            if client.was_denied or await client.look_up(names.ANCHOR) is not None:
                raise
            await client.swap(names.ANCHOR, CLEARED_ANCHOR, WHATEVER)  # MinIO hides one whose metadata has rotted
    id = -client.clock.fine_time()  # so that it is lower than any of format 1 or 2, which is the anchor's date
    return Home(client.bucket.url, "", id).listing(endpoints or [client.bucket.endpoint])


def describe_copy(bucket: Bucket, home: Home) -> tuple[str, str]:
    """What it is, and what to do."""
    if home.is_live_at(bucket.url):
        here = show_endpoint(bucket.endpoint)
        return (
            f"{here} is not among the store's endpoints, so it may hold a copy of the store at {home.url} on "
            f"{home.shown_endpoints}, and takes no write, lease or job",
            f"Work in the original. If this is another name for its server, run `bucketlog endpoints --add {here}` "
            "there, or here with --force if the old names are gone. If it is a copy and the original is lost, "
            "`bucketlog recover --to EMPTY-PREFIX --force --failover` starts the store again from it.",
        )
    server = "" if home.lists(bucket.endpoint) else f" on {home.shown_endpoints}"
    return (
        f"{bucket.url} is a {'backup' if home.is_backup else 'copy'} of the store at {home.url}{server}, "
        "so it takes no write, lease or job",
        "Work in the original. If that is lost, `bucketlog recover --to EMPTY-PREFIX` starts it again from this one.",
    )


def not_home(bucket: Bucket, home: Home) -> NotLive:
    problem, advice = describe_copy(bucket, home)
    return NotLive(f"{problem}. Nothing was written", advice=advice)


def alias_untested(bucket: Bucket, advice: str = "") -> Unavailable:
    here = show_endpoint(bucket.endpoint)
    return Unavailable(
        f"{here} is not among the store's endpoints, and the test of whether it still leads to the store's server "
        "got no answer",
        advice=advice
        or f"Try again. To do without the test, run `bucketlog endpoints --add {here}` at a listed endpoint, "
        "or here with --force if the old names are gone.",
    )


def require_format(bucket: Bucket, head: Head) -> None:
    if head.format != FORMAT_VERSION:
        raise NeedsUpgrade(
            f"{bucket.url} is in format {head.format}, which this release only reads. Nothing was written",
            advice="Run `bucketlog upgrade`, after which older releases stop.",
        )
    head.index.features.require_writable()


class Residence:
    """Keeps writes away from a copy. What a checkout has found holds only while `head` names the same home."""

    def __init__(self, client: BucketClient, folder: Path) -> None:
        self._client = client
        self._folder = folder
        self._examining = asyncio.Lock()
        self._approved: Bucket | None = None
        self._home: Home | None = None  # that was found to be there
        self._shown: Bucket | None = None  # that this process has found to be an alias
        self._noticed: Home | None = None
        self._is_vouched_for = False
        self._alias_of: str | None = None  # the listed name that an unlisted endpoint was shown to stand for

    @property
    def endpoints(self) -> tuple[str, ...]:
        """What a post gives as its server's names, so that its judge can refuse it once they are removed."""
        own = self._client.bucket.endpoint
        return (own,) if self._alias_of is None else (own, self._alias_of)

    async def require(self, whole_head: Callable[[], Awaitable[Head]]) -> None:
        """Raises `NotLive` at a copy, before anything is sent. A place that has become one is caught by `examine`."""
        if self._approved is self._client.bucket:
            return
        async with self._examining:
            bucket, known = self._client.bucket, recall_whereabouts(self._folder)
            if known and known.home and is_at(bucket, known.home, None):
                self._approved, self._home = bucket, known.home
            elif self._approved is not bucket:
                try:
                    await self.examine((await whole_head()).index)
                except Unavailable as error:
                    raise Unavailable(f"Nothing was written. {error.problem}", advice=error.advice) from error

    async def examine(self, index: Index) -> None:
        """Runs before each round. Raises `NotLive` at a copy, and waits for nothing at an endpoint that is known."""
        bucket, home = self._client.bucket, index.home
        if self._approved is bucket and home == self._home:
            return
        self._approved = None
        if takes_writes := await self.takes_writes(home):
            self._approved, self._home = bucket, home
        elif home and takes_writes is None and is_at(bucket, home, self._folder):
            raise alias_untested(bucket)
        elif home and not (self._is_vouched_for and home.is_live_at(bucket.url)):
            raise not_home(bucket, home)

    async def takes_writes(self, home: Home | None) -> bool | None:
        """As `is_home`, but a remembered alias is tested again, since that name may lead to a clone by now."""
        bucket = self._client.bucket
        if home is None or is_at(bucket, home, None) or not is_at(bucket, home, self._folder):
            return await self.is_home(home)
        if self._is_vouched_for or self._shown is bucket:
            return True
        return await self._test_alias(home, listed_name(bucket, home, self._folder))

    async def is_home(self, home: Home | None) -> bool | None:
        """Whether the client's place is the home that its `head` names. None if nothing shows either.

        An unlisted endpoint is tested only against one that the checkout has used, since that gets signed requests.
        """
        client = self._client
        found = note_whereabouts(client, self._folder, home)
        if found.is_home or not (home and home.is_live_at(found.url)) or self._is_vouched_for:
            return found.is_home
        return await self._test_alias(home, found.came_from)

    async def _test_alias(self, home: Home, name: str | None) -> bool | None:
        client = self._client
        if not name:  # only the AWS settings can lead to Amazon
            return None
        async with aclosing(client.at((bucket := client.bucket).url, name)) as listed:
            listed.patience_s /= 3
            if is_shown := await is_alias(client, listed):
                note_whereabouts(client, self._folder, home, alias_of=name)
                self._shown, self._alias_of = bucket, name
            elif is_shown is False:
                forget_alias(client, self._folder)
        return is_shown

    async def is_in_homes_log(self, at: Position) -> bool:
        """For keys that cannot test an unlisted endpoint: whether the listed one that they last used has that round."""
        known = recall_whereabouts(self._folder)
        if not (known and known.came_from):
            return False
        async with aclosing(self._client.at(known.url, known.came_from)) as listed:
            listed.patience_s /= 3
            try:
                head = await listed.read(names.HEAD, lambda data: HeadBytes(data).whole())
            except (Unavailable, Corrupt):
                return False
        return at.chain in (head.position.chain, *(frame.previous for frame in head.frames))

    @contextmanager
    def vouched_for(self) -> Iterator[None]:
        """Wraps the commit that lists this endpoint on its user's word."""
        self._is_vouched_for = True
        try:
            yield
        finally:
            self._is_vouched_for = False

    def notice(self, home: Home | None) -> None:
        """A checkout that only reads must know the home too, or it could not recover the store."""
        if home and home != self._noticed:
            self._noticed, known = home, recall_whereabouts(self._folder)
            if home != self._home:
                self._approved = None
            if known is None or known.home != home or home.lists(self._client.bucket.endpoint):
                note_whereabouts(self._client, self._folder, home)
