"""`ui`."""

import asyncio
from argparse import ArgumentTypeError

from bucketlog.api.database import checkout_of
from bucketlog.cli.options import Option, takes, whole_number
from bucketlog.cli.session import Session
from bucketlog.errors import Error

_TIMEOUT_S = 5.0  # an outage should show soon


def _port(text: str) -> int:
    if (port := whole_number(text)) > 65535:
        raise ArgumentTypeError(f"expected a port, up to 65535, not {text!r}")
    return port


@takes(Option("--port PORT", "on 127.0.0.1; 8742, or any if that is taken or this is 0", type=_port), is_service=True)
async def ui(session: Session) -> None:
    try:
        from bucketlog.ui.server import serving
    except ModuleNotFoundError as error:
        raise Error(f"The page needs {error.name}. Install bucketlog with its extra: `pip install '.[ui]'`.") from None
    session.timeout_s = session.args.timeout or _TIMEOUT_S
    async with session.open(max_staleness=None) as db:
        checkout_of(db).follow()  # without the store's upkeep: looking should write nothing
        ending = asyncio.Event()
        session.on_signal = lambda _: ending.set()
        async with serving(db, session.args.port) as url:
            session.console.result({"url": url}, url)
            session.console.note("Open that address in a browser. Ctrl-C ends it.")
            await ending.wait()
