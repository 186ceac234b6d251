"""Gives a store a mirror, takes it away, and erases what mirrors hold."""

import asyncio
import math
from collections.abc import Sequence
from contextlib import aclosing, suppress
from functools import partial
from typing import Final, cast

from msgspec.structs import replace

from bucketlog.bucket.client import Action, BucketClient, Deadline, logger
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.bucket.settings import is_directory_bucket
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Error, InvalidInput, JoinRefused, Unavailable, Unfinished
from bucketlog.history.second_passes import FORMER_MIRRORS, after_late_requests
from bucketlog.local.view import LocalView
from bucketlog.protocol import names
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.head import Head
from bucketlog.protocol.mirror_versions import split_label
from bucketlog.protocol.mirroring import MOST_COPIES, Mirroring, copy_key, folder_in
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Writes
from bucketlog.recovery.scratch_checkout import scratch_checkout
from bucketlog.snapshots.reports import MirrorStatus

_ANSWER_S: Final = 3.0  # a mirror is often examined or removed because it has stopped answering
_PROBES: Final = 3
_COPYING_S: Final = 1.0
_POSTING_S: Final = 2.0  # writers stop posting to a mirror this soon after its copies are deleted
_IF_GONE: Final = "If its bucket is gone for good, run `bucketlog mirror remove --force`."
_IF_UNUSABLE: Final = (
    "Check that the bucket exists in the store's region, and that s3express:CreateSession is allowed on it in mode "
    "ReadWrite. A private subnet needs the s3express gateway endpoint."
)


async def set_mirror(checkout: Checkout, url: str, copies: int, fences: Sequence[Fence]) -> Decision:
    if not is_directory_bucket(url):  # any other would be throttled by the mirror's polls
        raise InvalidInput("A mirror needs a directory bucket of S3 Express, as in s3://NAME--ZONE--x-s3/prefix.")
    if type(copies) is not int or not 1 <= copies <= MOST_COPIES:
        raise InvalidInput(f"A mirror has from 1 to {MOST_COPIES} copies, not {copies!r}.")
    await checkout.require_home()
    url = url.rstrip("/")
    async with _client_of(checkout, url) as mirror:
        await _require_conditions(mirror)
    saved = await _change(checkout, url, copies, f"Set the mirror to {url}", fences)
    with suppress(Error):  # followers would
        await checkout.refresh_mirror()
    await _empty_former(checkout)
    return saved


async def _change(checkout: Checkout, url: str | None, copies: int, message: str, fences: Sequence[Fence]) -> Decision:
    def plan(view: LocalView) -> Request:
        request = (new := Mirroring.of(view).changed_to(url, copies)).replacing(view, message)
        own, due = request.writes, after_late_requests(FORMER_MIRRORS, checkout.clock.time())
        return replace(request, writes=Writes(own.keys + due.keys, own.values + due.values)) if new.former else request

    return cast(Decision, await checkout.update(plan, fences))


async def _require_conditions(mirror: BucketClient) -> None:
    """A mirror may be wiped at any time, and to one probe that looks like a condition that was ignored."""
    for tries_left in reversed(range(_PROBES)):
        try:
            await require_conditional_writes(mirror.bucket, mirror.env, mirror.patience_s, keep=False)
            return
        except JoinRefused:
            if not tries_left:
                raise
        except Unavailable as error:
            raise Unavailable(error.problem, advice=_IF_UNUSABLE) from error


async def remove_mirror(checkout: Checkout, force: bool, fences: Sequence[Fence]) -> Decision:
    """With `force`, the store forgets even a mirror that cannot be emptied."""
    saved = await _change(checkout, None, 1, "Remove the mirror", fences)
    if (left := await _empty_former(checkout)) and force:
        await _forget(checkout, left, fences)
    return saved


async def retire_mirrors(checkout: Checkout, urls: list[str], fences: Sequence[Fence]) -> None:
    """Former ones, at which no post can land any more. One that does not answer is left to the next erasure."""
    for url in urls:
        async with _client_of(checkout, url, _ANSWER_S) as mirror:
            try:
                await _delete_all(mirror)
            except Unavailable:
                if mirror.last_failure is None or mirror.last_failure.code != "NoSuchBucket":
                    continue
        await _forget(checkout, [url], fences)


async def erase_mirrors(checkout: Checkout) -> None:
    """Afterwards they can hold only a `head` that is read later."""
    for url in (await checkout.read(Mirroring.of, None)).urls:
        try:
            await _empty(checkout, url)
        except Unavailable as error:
            raise Unfinished(
                f"The history is erased, but the mirror {url} may still hold its newest commits. {error.problem}",
                advice=f"Run this again once that answers. {_IF_GONE}",
            ) from error
    await checkout.refresh_mirror()


async def empty_mirrors_left(
    checkout: Checkout, old: BucketClient, newer: tuple[BucketClient, Head] | None = None
) -> None:
    """Once the store has left that server, no erasure can reach them. It has, so nothing is raised.

    `newer` is a place and its `head`, if the local copy may be from before the store left.
    """
    advice = "Empty it yourself, since no erasure will"
    try:
        urls = (await checkout.read_as_is(Mirroring.of)).urls
        if newer and newer[1].position != checkout.position:
            client, head = newer
            async with aclosing(client.at(client.bucket.url)) as there, scratch_checkout(checkout, there) as scratch:
                view = await scratch.view_at(head, head.index.snapshots[-1], head.position.round)
                urls = list(dict.fromkeys([*urls, *Mirroring.of(view).urls]))
    except Error as error:
        return logger.warning("The old server may still have a mirror. %s. %s.", advice, error.problem)
    for url in urls:
        try:
            await _empty(checkout, url, posting_s=_POSTING_S, server=old)
            await _empty(checkout, url, server=old)  # a copy of the last `head` may have been on its way
        except Unavailable as error:
            logger.warning("The mirror %s on the old server did not answer. %s. %s.", url, advice, error.problem)


async def sweep_mirror(checkout: Checkout, older_than_s: float = math.inf) -> None:
    """Delete the posts that its combiners have left behind, if it answers."""
    if url := (await checkout.read(Mirroring.of, None)).url:
        expired_at = checkout.clock.time() - min(older_than_s, checkout.env.tuning.proposal_lifetime_s)
        with suppress(Unavailable):
            async with _client_of(checkout, url, _ANSWER_S) as mirror:
                await mirror.delete([it.key for it in await mirror.listing(names.INBOX) if it.modified < expired_at])


async def examine_mirror(checkout: Checkout, head: Head) -> MirrorStatus | None:
    """The mirror's status as this machine finds it, at the store's home. None if the store has no mirror."""
    setting, polling = await checkout.read(lambda view: (Mirroring.of(view), Polling.of(view)), None)
    if not setting.url:
        return None
    status = partial(MirrorStatus, setting.url, setting.copies, polling.mirror_pace_ms(checkout.env.tuning) / 1000)
    if not (info := head.mirror):
        return status("behind", "It is used again after the store's next write.")
    async with _client_of(checkout, setting.url) as mirror:
        deadline = Deadline(checkout.env, min(_ANSWER_S, checkout.timeout_s))
        for key in map(copy_key, range(setting.copies)):
            reply = await mirror.ask(
                Action.READ, partial(mirror.get, key), deadline, lambda it: it.hint is Hint.MISSING
            )
            if isinstance(reply, Unknown) and reply.hint is not Hint.MISSING:
                return status("unreachable", reply.detail)
            label = None if isinstance(reply, Unknown) else split_label(reply.body, info.token)[1]
            if label is None:
                return status("behind", "It is empty or damaged, until a checkout that follows the log mends it.")
            is_being_copied = checkout.clock.time() - head.position.time < _COPYING_S
            if label.round + is_being_copied < head.position.round:
                return status("behind", "It lacks commits, until the next write or a follower mends it.")
    return status("current")


async def _empty_former(checkout: Checkout) -> list[str]:
    """Gives those that could not be emptied. The change is already saved, so no failure is raised."""
    left: list[str] = []
    with suppress(Error):
        for url in (await checkout.read(Mirroring.of, None)).former:
            try:
                await _empty(checkout, url, _ANSWER_S, _POSTING_S)
            except Unavailable as error:
                logger.warning("The former mirror %s could not be emptied. %s.", url, error.problem)
                left.append(url)
    return left


async def _forget(checkout: Checkout, urls: list[str], fences: Sequence[Fence]) -> None:
    def plan(view: LocalView) -> Request | None:
        old = Mirroring.of(view)
        new = replace(old, former=[url for url in old.former if url not in urls])
        return None if new == old else new.replacing(view, f"Forget the former mirror {', '.join(urls)}")

    await checkout.update(plan, fences, None)


async def _empty(
    checkout: Checkout,
    url: str,
    patience_s: float = math.inf,
    posting_s: float = 0.0,
    server: BucketClient | None = None,
) -> None:
    async with _client_of(checkout, url, patience_s, server) as mirror:
        await _delete_all(mirror, posting_s)


async def _delete_all(mirror: BucketClient, posting_s: float = 0.0) -> None:
    await mirror.delete([copy_key(number) for number in range(MOST_COPIES)])
    await asyncio.sleep(posting_s)
    await mirror.delete([entry.key for entry in await mirror.whole_listing(names.INBOX)])


def _client_of(
    checkout: Checkout, url: str, patience_s: float = math.inf, server: BucketClient | None = None
) -> aclosing[BucketClient]:
    client = (server or checkout.client).at(folder_in(url, checkout.store_id))
    client.patience_s = min(patience_s, checkout.timeout_s)
    return aclosing(client)
