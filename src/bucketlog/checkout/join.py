"""Creating a store, and joining one. Neither overwrites a record, in the bucket or on disk."""

import asyncio
from contextlib import aclosing, closing, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, logger
from bucketlog.bucket.interface import CREATE, Hint, Stored, Unknown
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.checkout.access import WriteAccess
from bucketlog.checkout.checkout import Checkout
from bucketlog.errors import Corrupt, Diverged, JoinRefused, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.local.copy import LocalCopy
from bucketlog.local.disk import LacksFile, is_absent, remove_tree
from bucketlog.local.folder import (
    Membership,
    keep_private,
    read_membership,
    require_owner,
    set_folder_aside,
    write_membership,
)
from bucketlog.local.holding import Keep
from bucketlog.places.finding import FoundStore, Search, look_for_store
from bucketlog.places.residence import has_remains, new_home
from bucketlog.places.whereabouts import note_whereabouts
from bucketlog.protocol import divergence, names
from bucketlog.protocol.head import first_head
from bucketlog.protocol.position import Position, genesis
from bucketlog.replica.restore import make_whole
from bucketlog.tasks import Progress

_MOST_REMOVALS = 100  # more than the files that a restore's threads can have under way


async def create_store(client: BucketClient, folder: Path) -> None:
    """Create `head`, only where the prefix shows no trace of a store."""
    env, url = client.env, client.bucket.url
    require_owner(folder)
    with closing(LocalCopy(folder, env)) as local:
        if local.has_files():
            raise JoinRefused(f"{folder} is already a checkout, so no store was created. Use an empty folder.")
    if await has_remains(client):
        raise _store_exists(url)
    await require_conditional_writes(client.bucket, env, client.patience_s)
    start = genesis(env.random.randbytes(16), env.random.randbytes(8), client.clock.fine_time())
    body, may_have_landed = first_head(start, await new_home(client)).encode(), False

    async def attempt() -> Stored | Unknown:
        nonlocal may_have_landed
        reply = await client.bucket.put(names.HEAD, body, replaces=CREATE, timeout_s=REQUEST_TIMEOUT_S)
        may_have_landed |= isinstance(reply, Unknown) and reply.hint is not Hint.UNSENT
        if isinstance(reply, Unknown) and reply.hint is Hint.RACED:
            found = await look_for_store(client, skips_sections=False)
            if isinstance(found, FoundStore):
                if found.store_id != start.store_id:
                    raise _store_exists(url)
                return Stored("")  # an earlier try of ours
        return reply

    try:
        await client.until_answered(Action.WRITE, f"create {url}", attempt)
    except Unavailable as error:
        if not may_have_landed:
            raise
        raise OutcomeUnknown(
            f"The store may or may not have been created{client.reason()}. "
            f"Run `bucketlog init {url}` again, and `bucketlog join {url}` if that finds it.",
            start.store_id.hex(),
        ) from error


async def join_store(
    search: Search,
    folder: Path,
    *,
    set_aside: bool = False,
    progress: Progress | None = None,
    limit_bytes_per_s: float | None = None,
    keep: Keep | None = None,
) -> Position:
    """Make `folder` a current checkout. With `set_aside`, what it holds that the log lacks is moved, not refused.

    With `keep` it holds only those prefixes, and fetches the rest on demand.
    """
    async with aclosing(search):
        require_owner(folder)
        keep_private(folder)
        join = partial(_join, search.client, folder, await search.found(), progress, limit_bytes_per_s, keep)
        try:
            return await join()
        except Diverged as error:
            if not set_aside:
                raise JoinRefused(str(error)) from error
        aside = set_folder_aside(folder)
        try:
            return await join()
        except Unavailable as error:
            raise Unfinished(f"The earlier copy was moved to {aside}, but the join did not finish. {error}") from error


async def fetch_the_rest(
    client: BucketClient, folder: Path, progress: Progress | None, limit_bytes_per_s: float | None
) -> Position:
    """Make a checkout on demand a full one at its own commit. A recovery needs one when `head` is lost."""
    require_owner(folder)
    with closing(LocalCopy(folder, client.env)) as local:
        if (state := local.files.state()).keep is not None:
            with suppress(Corrupt):
                if (shown := local.shown_position().commit) > state.position.commit:
                    kept = await client.env.offload(local.keep)  # the bucket may have lost those commits
                    went = f"This checkout was narrow, so it goes back from commit {shown} to {state.position.commit}."
                    logger.warning("%s The records that it showed are kept in %s.", went, kept)
            await make_whole(client, local, progress, limit_bytes_per_s)
        if (state := local.files.state()).keep is not None:
            raise Unavailable("Another process moved this checkout on meanwhile", advice="Try again.")
        if state.has_thin:
            local.files.thin.drop()
        if note := read_membership(folder):
            write_membership(folder, replace(note, keep=None), client.env.random.randbytes(4).hex())
        return state.position


async def _join(
    client: BucketClient,
    folder: Path,
    found: FoundStore,
    progress: Progress | None,
    limit_bytes_per_s: float | None,
    keep: Keep | None,
) -> Position:
    env, is_new = client.env, is_absent(folder)
    joined = Membership(
        client.bucket.url, found.store_id.hex(), False, None if keep is None else tuple(map(bytes.decode, keep))
    )
    checkout = Checkout(folder, found.store_id, client)
    checkout._replica.catch_up.progress = progress
    checkout._replica.catch_up.limit_bytes_per_s = limit_bytes_per_s
    try:
        if await env.offload(lambda: _holds_a_position(checkout)):
            position = await checkout.sync()  # first, since one that is refused writes nothing
            if not checkout.is_whole:
                await checkout.while_progressing(checkout._log.fetcher.hold(keep))
                position = checkout.position
            if checkout.is_whole and keep is not None:
                logger.warning("This checkout goes on holding every record. To join on demand, use an empty folder.")
                joined = replace(joined, keep=None)
            if not await checkout._access.is_granted_soon():
                checkout._access.doubt()
        else:
            write_membership(folder, replace(joined, is_joining=True), env.random.randbytes(4).hex())
            position = await _restore_while_testing(checkout, found)
        if read_membership(folder) != (joined := replace(joined, url=client.bucket.url)):
            write_membership(folder, joined, env.random.randbytes(4).hex())
        client.bucket.traits.note_in(folder)
        note_whereabouts(client, folder, (checkout.health.head or await checkout.head()).index.home)
        return position
    except JoinRefused:
        if is_new:  # its restore began beside the test that the server has failed
            await checkout.close()
            _remove_unfinished(folder)
        raise
    finally:
        await checkout.close()


def _remove_unfinished(folder: Path) -> None:
    """A cancelled restore's threads finish their steps, and can add files for as long as the folder exists."""
    for _ in range(_MOST_REMOVALS):
        remove_tree(folder)
        if is_absent(folder):
            return


async def _restore_while_testing(checkout: Checkout, found: FoundStore) -> Position:
    """The copy gets its position only once the server has passed the test, or has denied it."""
    client, replica, is_tested = checkout.client, checkout._replica, asyncio.Event()
    checkout._local.owed.restart()
    replica.is_joining, replica.found_store, replica.catch_up.before_switching = True, found, is_tested.wait
    restoring = checkout.mark_now()
    tester = BucketClient(client.bucket, client.env, client.patience_s)  # a denial counts only among denials
    tester.refusals = client.refusals
    if not await WriteAccess(checkout.folder, tester).is_granted():
        checkout._access.doubt()
    is_tested.set()
    return await restoring.position()


def _holds_a_position(checkout: Checkout) -> bool:
    """False for an empty folder or an unfinished join. Raises if there are records that no position accounts for."""
    with closing(LocalCopy(checkout.folder, checkout.env)) as of_any_store:
        had_files = of_any_store.has_files()  # first, since another join may give it a position at any moment
    try:
        with closing(LocalCopy(checkout.folder, checkout.env)) as of_any_store:
            status = of_any_store.status()
        if status:
            if status.position.store_id != checkout.store_id:
                note = read_membership(checkout.folder)
                source = f" from {note.url}" if note else ""
                raise divergence.diverged(
                    f"it belongs to another store, {status.position.store_id.hex()}{source}, "
                    f"and {checkout.url} holds store {checkout.store_id.hex()}"
                )
            checkout._local.check(thorough=True, recount=False)
            return True
    except LacksFile as error:  # the repair first proves the position to be in the log
        checkout.note_damage(error)
        return True
    except Corrupt as error:
        raise divergence.diverged(f"its files have been edited or damaged ({error})") from error
    if had_files:
        raise divergence.diverged(f"{checkout.folder} holds records with no position in any log")
    return False


def _store_exists(url: str) -> JoinRefused:
    return JoinRefused(
        f"{url} already holds a store, or the remains of one, so nothing was created. "
        f"Run `bucketlog join {url}`, or `bucketlog recover` in a checkout if it has lost its head."
    )
