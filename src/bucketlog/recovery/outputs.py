"""Carries jobs' shared output to another place. `head` does not refer to it, so it is found by listing."""

from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import suppress
from itertools import count
from posixpath import dirname

from bucketlog.bucket.client import Action, BucketClient, DamagedObject, Missing, logger
from bucketlog.bucket.interface import CREATE, Fetched, Listed, Unknown
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.history.outputs import END, check_end, chunk_name, chunks_counted, read_output, unwrap_chunk
from bucketlog.protocol import names
from bucketlog.stored_log.rot import with_way_out
from bucketlog.tasks import run_each

_LISTINGS_AT_ONCE = 256  # writes are paused during a move's last pass
_AT_ONCE = 64
_MOST_UNREAD = 16  # more look like trouble at the server, and each takes a timeout


async def list_outputs(client: BucketClient, prefixes: Iterable[str] = (names.OUTPUTS,)) -> dict[str, Listed]:
    found: dict[str, Listed] = {}

    async def add(prefix: str) -> None:
        entries = await client.whole_listing(prefix)
        found.update({entry.key: entry for entry in entries if names.SHARED_OUTPUT.fullmatch(entry.key)})

    await run_each(prefixes, add, _LISTINGS_AT_ONCE)
    return found


async def find_unlisted(client: BucketClient, ends: Iterable[str], listed: Collection[str]) -> dict[str, Listed]:
    """Of the outputs with those last objects. One that is not found by its name either has been deleted."""
    unlisted: dict[str, Listed] = {}

    async def look_for(key: str) -> None:
        async def is_there() -> bool | Unknown:
            reply = await client.get(key)
            return isinstance(reply, Fetched) or (False if reply.may_be_missing else reply)

        if await client.until_answered(Action.READ, f"look for {client.bucket.url}/{key}", is_there):
            unlisted.update(await list_outputs(client, [f"{dirname(key)}/"]))  # it may have come late
            if key not in unlisted:
                raise Unavailable(f"The listing of {client.bucket.url} leaves out {key}", advice="Try again.")

    def next_chunk(end: str) -> str:
        return next(key for number in count() if (key := end.removesuffix(END) + chunk_name(number)) not in listed)

    await run_each([key for end in ends for key in (end, next_chunk(end)) if key not in listed], look_for, _AT_ONCE)
    return {key: entry for key, entry in unlisted.items() if key not in listed}


async def sound_outputs(
    client: BucketClient, entries: Iterable[Listed], may_stay: Callable[[Fetched], bool]
) -> dict[str, int]:
    """Those that this place holds too, as one read and their own checksums show, with the chunks that each counts."""
    sound = {}

    async def read(entry: Listed) -> None:
        found = await client.get(entry.key)
        if isinstance(found, Fetched) and len(found.body) == entry.size and may_stay(found):
            with suppress(Corrupt):
                if check_end(found.body) if entry.key.endswith(END) else unwrap_chunk(found.body):
                    sound[entry.key] = chunks_counted(entry.key, found.body)

    await run_each(entries, read, _AT_ONCE)
    return sound


async def send_outputs(
    source: BucketClient,
    to: BucketClient,
    entries: Iterable[Listed],
    there: Mapping[str, Listed],
    unread: dict[str, Unavailable] | None = None,
    mend: Callable[[str, bytes], Awaitable[bool]] | None = None,
) -> dict[str, int]:
    """Gives those that it sent and read back, with the chunks that each counts.

    The others were deleted meanwhile with their jobs, or are damaged.
    A server may never give one that has rotted. Given `unread`, it notes such keys there and goes on.
    After an upload has failed, `mend` says whether it has stored that object in another way.
    """
    sent = {}

    async def send(entry: Listed) -> None:
        try:
            data = await read_output(source, entry.key)
        except Missing:
            return
        except DamagedObject as damage:
            # It must not stand in the way of the records. What is left of it goes along, but never over a sound copy.
            logger.warning("A job's output cannot be mended by copying: %s", damage.problem)
            await to.swap(entry.key, damage.body, CREATE)
            return
        except Unavailable as error:
            if unread is None:
                raise await with_way_out(source, entry.key, error) from error
            if len(unread) >= _MOST_UNREAD:
                raise
            unread[entry.key] = error
            await source.listed(entry.key)  # which raises in an outage
            return

        def compare(stored: bytes) -> None:
            if stored != data:
                raise Corrupt("it is not what was sent")

        try:
            await to.overwrite(entry.key, data, there[entry.key].etag if entry.key in there else CREATE)
        except Unavailable:
            if not (mend and await mend(entry.key, data)):
                raise
        await to.read(entry.key, compare)
        sent[entry.key] = chunks_counted(entry.key, data)

    await run_each(entries, send, _AT_ONCE)
    return sent
