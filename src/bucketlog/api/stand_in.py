"""The program of a runner's stand-in. Its standard input is a socket from the runner."""

import asyncio
import os
import socket
import sys
from contextlib import AsyncExitStack

import msgspec

from bucketlog.api.database import checkout_of
from bucketlog.api.opening import open_async
from bucketlog.checkout import Checkout
from bucketlog.jobs.stand_in import Principal
from bucketlog.jobs.standing_in import StandingIn


async def main(principal: Principal) -> None:
    async with AsyncExitStack() as opened:

        async def open_checkout() -> Checkout:
            opening = open_async(os.fsdecode(principal.workspace), follow=False)
            return checkout_of(await opened.enter_async_context(opening))

        await StandingIn(principal, open_checkout).run(socket.socket(fileno=0))


if __name__ == "__main__":
    asyncio.run(main(msgspec.json.decode(sys.argv[1], type=Principal)))
