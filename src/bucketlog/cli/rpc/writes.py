"""Keeps the writes of a client that has gone from landing on top of the checkout's next.

Each id is noted on disk, and is used only if the client is still there afterwards. So whoever writes after the client's
death finds every id that can still land: another process in that note, and another client of this one here.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from bucketlog.checkout import Checkout, witnessed_by
from bucketlog.cli.rpc.channels import Channel


class ServedWrites:
    def __init__(self, checkout: Checkout) -> None:
        checkout.mark_writes_as_served()
        self._under_way: dict[Channel, set[asyncio.Future[None]]] = {}

    @asynccontextmanager
    async def on_behalf_of(self, client: Channel) -> AsyncIterator[None]:
        if orphans := [end for other, ends in self._under_way.items() if other.has_gone() for end in ends]:
            await asyncio.wait(orphans)
        end = asyncio.get_running_loop().create_future()
        (ends := self._under_way.setdefault(client, set())).add(end)
        try:
            # A task that the call starts, as for upkeep, keeps this context for longer.
            with witnessed_by(lambda _: not client.has_gone(), only=lambda _: not end.done()):
                yield
        finally:
            end.set_result(None)
            ends.remove(end)
            if not ends:
                del self._under_way[client]
