"""Keeps the writes of a client that has gone from landing on top of the checkout's next.

Each id is noted on disk, and is used only if the client is still there afterwards. So whoever writes after the client's
death finds every id that can still land: another process in that note, and another client of this one here.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from bucketlog.checkout import Checkout, witnessed_by
from bucketlog.cli.rpc.channels import Channel

_VOUCH_GAP_S = 0.025


class ServedWrites:
    def __init__(self, checkout: Checkout) -> None:
        checkout.mark_writes_as_served()
        self._under_way: dict[Channel, set[asyncio.Future[None]]] = {}
        self._checkout, self._is_vouching = checkout, False

    def _vouch_soon(self) -> None:
        if self._under_way and not self._is_vouching:
            self._is_vouching = True
            asyncio.get_running_loop().call_later(_VOUCH_GAP_S, self._vouch)

    def _vouch(self) -> None:
        self._is_vouching = False
        self._vouch_soon()
        if self._under_way and not any(client.has_gone() for client in self._under_way):
            self._checkout.vouch_for_clients()

    @asynccontextmanager
    async def on_behalf_of(self, client: Channel) -> AsyncIterator[None]:
        if orphans := [end for other, ends in self._under_way.items() if other.has_gone() for end in ends]:
            await asyncio.wait(orphans)
        end = asyncio.get_running_loop().create_future()
        (ends := self._under_way.setdefault(client, set())).add(end)
        self._vouch_soon()
        try:
            # A task that the call starts, as for upkeep, keeps this context for longer.
            with witnessed_by(lambda _: not client.has_gone(), only=lambda _: not end.done()):
                yield
        finally:
            end.set_result(None)
            ends.remove(end)
            if not ends:
                del self._under_way[client]
