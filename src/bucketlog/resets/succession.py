"""For a recovery at another place: finds where the store was, takes what is left there, and closes it."""

from collections.abc import Awaitable, Callable
from contextlib import aclosing

from bucketlog.bucket.client import BucketClient, Deadline, Retry
from bucketlog.checkout import Checkout, is_at
from bucketlog.errors import Conflict, Unavailable
from bucketlog.protocol.places import Handover, closed_head
from bucketlog.resets.standing import Standing, examine, forward_between, is_same_address, replace_head


class Predecessors:
    """The places that take writes, or could come to, on the way from a checkout's own to its store's last home."""

    def __init__(self, checkout: Checkout, origin: BucketClient, to: BucketClient) -> None:
        self._checkout = checkout
        self._origin = origin  # of the checkout's own place, wherever its client has been sent since
        self._to = to
        self.to_close: dict[str, Standing] = {}
        self.unchecked = ""  # where the store may still be live, for people
        self.has_met_target = False

    async def visit(self, take: Callable[[Standing], Awaitable[None]]) -> None:
        """Calls `take` with the checkout's client at each in turn. It never asks another server."""
        client, server = self._checkout.client, self._origin.bucket.endpoint
        url, endpoint, is_awaited, visited = self._origin.bucket.url, server, False, set[str]()
        while url not in visited or endpoint != server:
            if endpoint != server:
                is_target = (url, endpoint) == (self._to.bucket.url, self._to.bucket.endpoint)
                self.has_met_target |= is_target
                self.unchecked = "" if is_target else f"{url} on {endpoint or 'AWS'}"
                return
            visited.add(url)
            await client.move_to(self._origin.bucket.at(url))
            try:
                found = await examine(client)
            except Unavailable:
                self.unchecked = url
                return
            if found.store_id not in (None, self._checkout.store_id):
                return
            home = found.home if found.home and not await is_at(client, found.home) else None
            if is_same_address(client.bucket, self._to.bucket):
                self.has_met_target = True
            else:
                await take(found)
                if is_awaited or not (home or found.is_backup):
                    self.to_close[url] = found
            if forward := found.forward:
                url, endpoint, is_awaited = forward.url, server if forward.endpoint is None else forward.endpoint, True
            elif home and not is_awaited:
                url, endpoint = home.url, home.endpoint

    async def close(self, round: int) -> None:
        """Each gets a forwarding address. The last goes first, since it is the one that may take writes."""
        for url, found in reversed(self.to_close.items()):
            async with aclosing(self._origin.at(url)) as old:
                forward = forward_between(old.bucket, self._to.bucket, round)
                body, first = closed_head(self._checkout.store_id, forward, Handover()), found
                retry, deadline = Retry(old.env), Deadline(old.env, old.patience_s)
                while found.body != body and not await replace_head(old, found.replaces, body):
                    if not deadline.left_s():
                        raise old.unavailable(f"close {url}")
                    await retry.pause()
                    if (found := await examine(old)).body != body and not is_same_state(first, found):
                        raise Conflict(f"Someone else has just moved or recovered {url}, so nothing was recovered.")


def is_same_state(before: Standing, now: Standing) -> bool:
    """Whether nothing but ordinary writes, or damage, can have come between."""

    def state(found: Standing) -> object:
        return found.forward, found.is_backup, found.home, found.head and found.head.position.lineage

    return now.store_id is None or state(before) == state(now)
