"""Runs another process's command in this one's open checkout. `bucketlog.handoff` says why that is safe."""

import asyncio
import os
import shlex
from argparse import Namespace
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

from bucketlog.api.database import AsyncDatabase
from bucketlog.api.results import Saved
from bucketlog.bucket.settings import plain_credential_process
from bucketlog.checkout import Checkout, Fence, own_line, witnessed_by
from bucketlog.cli.console import STDERR, STDIN, STDOUT, Console
from bucketlog.cli.parsing import parse
from bucketlog.cli.session import HOSTS_SHARE, Session
from bucketlog.errors import Conflict, Error
from bucketlog.handoff.host import Caller
from bucketlog.handoff.line import COMMANDS, LINEAGE, WANTS_INPUT, WANTS_KEYS
from bucketlog.leases.fencing.ancestor_holders import descent_of, holders_fences, holders_of
from bucketlog.leases.fencing.ancestry import leases_of
from bucketlog.leases.fencing.fences import inherited_fences
from bucketlog.leases.notes import leases_folder
from bucketlog.local.folder import open_folder
from bucketlog.protocol.proposals import Request

_KEYS_WAIT_S = 5.0  # beside a slower program, the shortcut gains little


class _Declined(Exception):
    """The caller is to run it."""


async def serve(checkout: Checkout, caller: Caller) -> None:
    request = caller.request
    command, args = parse(request.words, request.environ)
    is_long = getattr(args, "prefix", False) or getattr(args, "at", None) is not None
    is_many = command.name == "get" and (args.stdin or args.more)
    if command.name not in COMMANDS or is_long or is_many or args.verbose:
        raise _Declined
    folder, membership = open_folder(Path(request.cwd, args.directory), request.environ, request.cwd)
    if (folder, membership.url, membership.store_id) != (checkout.folder, checkout.url, checkout.store_id.hex()):
        raise _Declined
    session = _HandedOffSession(args, checkout, caller)
    if session.is_offline and not checkout.is_whole:  # this process would fetch what the read lacks
        raise _Declined
    if not checkout.bucket.has_current_keys(request.keys):
        _ask_for_keys(caller, session)
        raise _Declined
    try:
        with witnessed_by(caller.tell_write_id), own_line():
            async with asyncio.timeout(HOSTS_SHARE * session.timeout_s):
                code = await command.handler().run(session) or 0
    except Conflict as error:  # an answer, where any other error may be this process's own
        code = session.console.failure(error)
    await caller.exit(code)


def _ask_for_keys(caller: Caller, session: Session) -> None:
    """A `credential_process` may go by anything, so only the caller's own run of it can show that they are the same."""
    request = caller.request
    if not (request.keys or session.is_offline) and (
        words := shlex.split(plain_credential_process(request.environ) or "")
    ):
        caller.tell(
            WANTS_KEYS + os.fsencode("\0".join([str(min(HOSTS_SHARE * session.timeout_s, _KEYS_WAIT_S)), *words]))
        )


class _HandedOffConsole(Console):
    def __init__(self, args: Namespace, caller: Caller) -> None:
        super().__init__(args.json, args.quiet)
        self._caller = caller

    def is_terminal(self, stream: int) -> bool:
        return str(stream) in self._caller.request.terminals

    def read(self, most_bytes: int) -> bytes:
        if self._caller.request.input is not None:
            return self._caller.request.input
        if not self.is_terminal(STDIN):
            self._caller.tell(WANTS_INPUT)
        raise _Declined

    def write(self, data: bytes) -> None:
        self._caller.print(STDOUT, data)

    def _tell(self, data: bytes) -> None:
        self._caller.print(STDERR, data)


class _HandedOffDatabase(AsyncDatabase):
    """Its writes are under the caller's leases, and under none of this process's."""

    def __init__(self, checkout: Checkout, max_staleness: float | None, caller: Caller) -> None:
        super().__init__(checkout, max_staleness, False, Path(caller.request.cwd))
        self._stop_watching()  # the checkout is not its to close
        self._caller = caller

    def _fences(self) -> Sequence[Fence]:
        parents = leases_of(self._caller.pid, self._caller.request.environ, leases_folder(self._checkout))
        descent = descent_of(self._caller.pid, self._caller.request.environ)
        holders = holders_of(descent, self._caller.request.environ)
        return [*inherited_fences(self._checkout, parents), *holders_fences(self._checkout, holders, descent, parents)]

    async def commit(self, **changes: Any) -> Saved:
        if changes.get("submit") is not None or changes.get("delete_prefix"):  # the log alone cannot give their results
            raise _Declined
        return await super().commit(**changes)

    async def _save(self, request: Request) -> Saved:
        self._checkout.in_background(self._tell_lineage())
        return await super()._save(request)

    async def _tell_lineage(self) -> None:
        """In case the caller takes its write back."""
        with suppress(Error):
            self._caller.tell(LINEAGE + await self._checkout.current_lineage())


class _HandedOffSession(Session):
    def __init__(self, args: Namespace, checkout: Checkout, caller: Caller) -> None:
        super().__init__(args, _HandedOffConsole(args, caller))
        self._db = _HandedOffDatabase(checkout, None if self.is_offline else 0, caller)

    @asynccontextmanager
    async def open(self, **_: object) -> AsyncIterator[AsyncDatabase]:
        yield self._db

    @asynccontextmanager
    async def open_bare(self) -> AsyncIterator[Checkout]:
        yield self._db._checkout

    open_to_write = open_to_write_records = open
