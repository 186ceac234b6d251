"""What a command's handler is given: its arguments, the console, and the way to its checkout."""

from __future__ import annotations

import asyncio
import os
from argparse import Namespace
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, nullcontext, suppress
from functools import partial
from typing import TYPE_CHECKING, TypeVar

from bucketlog.api.arguments import DEFAULT_TIMEOUT_S, located
from bucketlog.api.bare_checkout import close_checkout, keep_up_if_overdue, open_checkout, tend_checkout
from bucketlog.api.results import Position, Record
from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout, left_in_doubt
from bucketlog.cli import text
from bucketlog.cli.console import STDIN, Console
from bucketlog.errors import Error, Unavailable
from bucketlog.handoff.caller import Call
from bucketlog.job_clock import current_clock
from bucketlog.local.descriptors import raise_if_shortage
from bucketlog.protocol.write_state import WriteState
from bucketlog.tasks import stop

if TYPE_CHECKING:
    from bucketlog.api.database import AsyncDatabase
    from bucketlog.api.writes import AsyncWrites

T = TypeVar("T")
Row = Sequence[object]
Host = Callable[[Checkout], asyncio.Task[None]]  # starts to run other processes' commands in an open checkout

ABSENT = 3
TIMED_OUT = 11
LAST_READ = "last-read"  # commands that read a checkout keep its `follow` awake, through the time on this file
HOSTS_SHARE = 1 / 6  # of a command's timeout, after which its host gives it back
_QUIET_WAIT_S = 3.0
_OFFLINE_ADVICE = "With --offline, the command reads the local copy as it is."

# Work that follows the result. An interruption cuts it short, and leaves the exit code as it was.
optional = suppress(asyncio.CancelledError, KeyboardInterrupt)


class Session:
    """One run of a command."""

    def __init__(self, args: Namespace, console: Console, call: Call | None = None, host: Host | None = None) -> None:
        self.args = args
        self.console = console
        self.call = call or Call()  # the hand-off that came to nothing
        self.timeout_s: float = args.timeout or DEFAULT_TIMEOUT_S
        if not current_clock():  # a job's clock may have stood meanwhile
            self.timeout_s -= min(self.call.waited_s, self.timeout_s / 2)
        self._host = host
        self._handed_write: WriteState | None = None
        self.is_offline: bool = getattr(args, "offline", False)
        self.checkout: Checkout | None = None  # once it is open
        self.on_signal: Callable[[int], object] | None = None  # in place of interrupting the command
        self.began_ignoring_sigint = False
        self.advice = ""  # what to do after an interruption

    @asynccontextmanager
    async def open(self, *, follow: bool = False, max_staleness: float | None = 0) -> AsyncIterator[AsyncDatabase]:
        """Print inside the block: a process that is combining others' writes lingers as it closes."""
        from bucketlog.api.opening import open_async

        max_staleness = None if self.is_offline else max_staleness
        db = await open_async(self.args.directory, max_staleness, follow=follow, timeout=self.timeout_s)
        async with self._using(db._checkout, db.close, follow):
            yield db

    @asynccontextmanager
    async def open_to_write(self) -> AsyncIterator[AsyncDatabase]:
        async with self.open() as db, self._writing(db._checkout):
            yield db

    @asynccontextmanager
    async def open_bare(self) -> AsyncIterator[Checkout]:
        """Like `open`, without loading the rest of the API."""
        try:
            checkout = open_checkout(located(self.args.directory), self.timeout_s)
            tend_checkout(checkout, follow=False)
            async with self._using(checkout, partial(close_checkout, checkout), follow=False):
                yield checkout
        except OSError as error:
            raise_if_shortage(error)
            raise

    @asynccontextmanager
    async def open_to_write_records(self) -> AsyncIterator[AsyncWrites]:
        """Like `open_to_write`, without loading the rest of the API."""
        from bucketlog.api.writes import AsyncWrites
        from bucketlog.leases.fencing.ancestor_holders import announce

        async with self.open_bare() as checkout:
            announce()
            async with self._writing(checkout):
                yield AsyncWrites(checkout, 0)

    @asynccontextmanager
    async def _using(
        self, checkout: Checkout, close: Callable[[], Awaitable[None]], follow: bool
    ) -> AsyncIterator[None]:
        hosting = None
        try:
            self.checkout = checkout
            checkout.fetching.is_offline = self.is_offline
            hosting = self._host(checkout) if self._host else None
            with suppress(OSError):  # the file exists only where `follow` has run
                os.utime(checkout.folder / LAST_READ)
            with self.console.progress("restoring") as progress:  # a checkout that is far behind restores
                if not follow:
                    checkout.show_restores(progress)
                with self._offering_offline(checkout):
                    yield
        finally:
            with optional:
                await stop(hosting)
            with optional:
                try:
                    await close()
                except Exception as error:  # the command's own result stands, even if it removed the installation
                    logger.warning("could not tidy up after the command: %s", error)

    @asynccontextmanager
    async def _writing(self, checkout: Checkout) -> AsyncIterator[None]:
        """The command may find nothing to do. A store that only short commands use has nobody else for its upkeep."""
        checkout.keep_to_one_lineage(self.call.waited_s)
        if self._handed_write:
            await checkout.take_over(self._handed_write, self.call.lineage)
        if not getattr(self.args, "dry_run", False):
            await checkout.settle_abandoned_writes()
            checkout.expect_a_write()
        yield
        with optional:
            await keep_up_if_overdue(checkout, _start_background_upkeep)

    @contextmanager
    def picking_up(self) -> Iterator[None]:
        """Wraps the whole command, which answers for any write that its host has sent."""
        with left_in_doubt(self.call.write_id) if self.call.write_id else nullcontext() as self._handed_write:
            yield

    @contextmanager
    def _offering_offline(self, checkout: Checkout) -> Iterator[None]:
        if getattr(self.args, "offline", True) or getattr(self.args, "at", None) is not None:
            yield
            return

        began_at = checkout.env.now()

        def explain_wait() -> None:
            if checkout.health.confirmed_at < began_at and not checkout.client.progress:  # not just catching up
                self.console.note(f"Still trying the bucket{checkout.client.reason()}. {_OFFLINE_ADVICE}")

        timer = asyncio.get_running_loop().call_later(_QUIET_WAIT_S, explain_wait)
        try:
            yield
        except Unavailable as error:
            if not checkout.is_whole and checkout.health.confirmed_at >= began_at:  # it lacks the records
                raise
            raise Unavailable(f"{error} {_OFFLINE_ADVICE}") from error
        finally:
            timer.cancel()

    @property
    def would_ask(self) -> bool:
        """Whether there is someone to ask before something is removed, who has not answered already."""
        return not (self._has_said_yes or self.args.dry_run) and os.isatty(STDIN)

    @property
    def _has_said_yes(self) -> bool:
        return bool(getattr(self.args, "yes", False))

    def require_consent(self, action: str, explanation: str) -> None:
        """With no terminal, only `--yes` will do."""
        if not self._has_said_yes and not self.console.confirm(action, explanation):
            raise Error("Nothing was changed.")

    def place(self, commit: int) -> str:
        return f"commit {commit}{' (offline: the bucket may have later commits)' if self.is_offline else ''}"

    def absent(self, message: str, at: Position | Record, **which: str) -> int:
        return self.console.error("Absent", message, ABSENT, **which, commit=at.commit, lineage=at.lineage)

    def listing(self, items: Sequence[T], noun: str, at: Position, heading: Row, row: Callable[[T], Row]) -> None:
        """Documents or a table, and then how many there are."""
        if self.console.is_json:
            self.console.documents(items)
        elif items:
            self.console.lines(text.table([heading, *map(row, items)]))
        self.note_count(len(items), noun, at.commit, at.lineage)

    def note_count(self, count: int, noun: str, commit: int, lineage: str) -> None:
        """JSON output has the note only when it is empty, since then nothing else names the commit."""
        document = None if count else {"count": 0, "commit": commit, "lineage": lineage}
        self.console.note(f"{text.counted(count, noun)} at {self.place(commit)}", document)


def _start_background_upkeep(checkout: Checkout) -> bool:
    from bucketlog.cli.background_upkeep import start_background_upkeep

    return start_background_upkeep(checkout)
