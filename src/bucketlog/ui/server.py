"""Serves the views on the loopback, to those who have the token."""

import asyncio
import errno
import math
import secrets
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final

from aiohttp import web
from aiohttp.typedefs import Handler

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.errors import Error, InvalidInput, Unavailable
from bucketlog.tasks import stop
from bucketlog.ui.drawing import render
from bucketlog.ui.job_table import JobTable
from bucketlog.ui.look import Context, Look
from bucketlog.ui.readings import Reading
from bucketlog.ui.views import health, jobs, log, pipeline, records

VIEWS: Final[dict[str, Callable[[Look], Awaitable[Context]]]] = {
    "health": health.health,
    "jobs": jobs.jobs,
    "job": jobs.job,
    "pipelines": pipeline.pipelines,
    "pipeline": pipeline.pipeline,
    "records": records.records,
    "record": records.record,
    "log": log.log,
    "commit": log.commit,
    "leases": log.leases,
}
DEFAULT_PORT: Final = 8742

_HOSTS: Final = "127.0.0.1", "localhost", "[::1]"  # at any port, which a tunnel may change
_HEADERS: Final = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_STATUS_WAIT_S, _VIEW_WAIT_S = 0.2, 0.6  # after which a page is drawn with what there is
_REST_S: Final = {"leases": 5.0, "record": 1.0, "log": 1.0, "commit": 5.0}  # these ask the bucket
_FORGOTTEN_S: Final = 30.0
_STALE_S: Final = 15.0


@asynccontextmanager
async def serving(db: AsyncDatabase, port: int | None) -> AsyncIterator[str]:
    """Gives the address. `db` must follow the log, and allow offline reads."""
    site, app = _Site(db), web.Application(middlewares=[_require_local_host])
    app.router.add_static("/static", Path(__file__).with_name("static"))
    app.router.add_get("/{token}/{view:[a-z]*}", site.answer)
    app.router.add_get("/", site.answer)
    app.on_response_prepare.append(_add_headers)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=1, max_line_size=1 << 16)  # a key has up to 4 KiB
    with _listening(port) as listener:
        await runner.setup()
        tending = asyncio.create_task(site.tend())
        try:
            await web.SockSite(runner, listener).start()
            yield f"http://127.0.0.1:{listener.getsockname()[1]}/{site.token}/health"
        finally:
            await runner.cleanup()
            await stop(tending)


def _listening(port: int | None) -> socket.socket:
    try:
        return socket.create_server(("127.0.0.1", DEFAULT_PORT if port is None else port))
    except OSError as error:
        if port is None and error.errno == errno.EADDRINUSE:
            return _listening(0)
        raise InvalidInput(f"Cannot listen on port {port}: {error.strerror}. Choose another with --port.") from None


@web.middleware
async def _require_local_host(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Another site can make its own name point here."""
    host = request.headers.get("Host", "").lower()
    name, _, port = host.rpartition(":")
    if (name if port.isdigit() else host) not in _HOSTS:
        raise web.HTTPForbidden(text="This page answers only at 127.0.0.1 or localhost.")
    return await handler(request)


async def _add_headers(_: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_HEADERS)


class _Site:
    def __init__(self, db: AsyncDatabase) -> None:
        self.token = secrets.token_urlsafe(16)  # in the path, since a cookie would go to every port of this host
        self._db, self._checkout = db, checkout_of(db)
        self._table = JobTable(self._checkout)
        self._status = Reading(db.status, 1.0)
        self._readings: dict[str, Reading[tuple[Look, Context]]] = {}

    async def answer(self, request: web.Request) -> web.Response:
        if not secrets.compare_digest(ascii(request.match_info.get("token")), ascii(self.token)):
            return web.Response(text=render("refused", {}), status=403, content_type="text/html")
        if (name := request.match_info["view"] or "health") not in VIEWS:
            raise web.HTTPNotFound
        await self._status.renew(_STATUS_WAIT_S)
        if (reading := self._readings.get(request.path_qs)) is None:
            read = partial(self._read, request.path_qs, name, dict(request.query))
            reading = self._readings[request.path_qs] = Reading(read, _REST_S.get(name, 0))
        await reading.renew(_VIEW_WAIT_S)
        look, found = reading.result or (None, None)
        status, error = self._status.no_older_than(_STALE_S), reading.error or self._status.error
        age_s = self._checkout.env.now() - look.confirmed_at if look else math.inf
        page = {
            "view": name,
            "query": request.query,
            "url": self._checkout.url,
            "status": status,
            "error": error,
            "look": look,
            "age_s": age_s,
            "now": max(self._checkout.clock.time(), look.now if look else 0),
            "is_current": bool(status and not status.problem and not error and age_s < _STALE_S),
            "loaded_so_far": self._table.loaded_so_far,
        }
        code = 400 if isinstance(error, InvalidInput) else 503 if isinstance(error, Unavailable) else 200
        return web.Response(text=render(name, page | (found or {})), status=code, content_type="text/html")

    async def _read(self, address: str, name: str, query: dict[str, str]) -> tuple[Look, Context]:
        _, before = self._readings[address].result or (None, {})
        look = Look(self._db, self._table, self._status.no_older_than(_STALE_S), query, before)
        return look, await self._checkout.repairing(partial(VIEWS[name], look))

    async def tend(self) -> None:
        """Keeps the job table abreast of the log, and drops what nobody looks at, which would pin old files."""
        try:
            while True:
                with suppress(Error):  # a view meets it too, and says so
                    await self._table.current()
                await asyncio.sleep(_FORGOTTEN_S / 3)
                since = asyncio.get_running_loop().time() - _FORGOTTEN_S
                for address in [address for address, it in self._readings.items() if it.asked_at < since]:
                    await self._readings.pop(address).close()
        finally:
            await asyncio.gather(self._status.close(), *(reading.close() for reading in self._readings.values()))
