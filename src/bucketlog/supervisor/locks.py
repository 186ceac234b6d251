"""`bucketlog lock`: one command under one lease, in the foreground."""

import asyncio
import os
import signal
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple, Self

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import CannotStart, Error, InvalidInput
from bucketlog.leases.acquire import acquire
from bucketlog.leases.fencing.fences import ambient_fences, require_not_under
from bucketlog.leases.fencing.parents import require_text_path
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.leases.regaining import kept_through_outages
from bucketlog.supervisor.children import run_child
from bucketlog.supervisor.commands import CannotExecute, foreground_group, require_own_proc, watchdog
from bucketlog.tasks import stop

INTERRUPTED = 130
_GROUPS_VARIABLE = "BUCKETLOG_LOCK_GROUPS"  # the process groups of the enclosing locks, which pass Ctrl-C on
_LAST_CHANCE_S = 0.5  # for a grant that is in flight at an interrupt: one that we see, we can release


class LockExit(NamedTuple):
    status: int
    is_by_ctrl_c: bool = False


class _Interrupts:
    """The first signal drains, and the second stops. Enter it in an event loop on the main thread."""

    def __init__(self) -> None:
        self.drain = asyncio.Event()
        self.stop = asyncio.Event()
        self.termination: asyncio.Future[int] = asyncio.Future()  # the first signal, if it is passed on
        self.saw_ctrl_c = False
        self._previous: dict[int, Any] = {}

    def __enter__(self) -> Self:
        for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
            previous = signal.getsignal(number)
            if number != signal.SIGHUP or previous is not signal.SIG_IGN:  # as under nohup
                self._previous[number] = previous
                asyncio.get_running_loop().add_signal_handler(number, self._on_signal, number)
        return self

    def __exit__(self, *_: object) -> None:
        for number, previous in self._previous.items():
            asyncio.get_running_loop().remove_signal_handler(number)
            signal.signal(number, previous)

    def exit(self, status: int) -> LockExit:
        return LockExit(status, status == INTERRUPTED and self.saw_ctrl_c)

    @property
    def groups(self) -> list[str]:
        """Those through which Ctrl-C reaches this process."""
        # A script's `&` leaves us in the foreground, and ignores SIGINT to say that Ctrl-C is not for us.
        if self._previous[signal.SIGINT] is signal.SIG_IGN:
            return []
        return [*os.environ.get(_GROUPS_VARIABLE, "").split(), str(os.getpgrp())]

    def _on_signal(self, number: int) -> None:
        if number == signal.SIGINT and str(foreground_group()) in self.groups:
            self.saw_ctrl_c = True
        if not self.drain.is_set():
            if number != signal.SIGINT or self.saw_ctrl_c:  # Ctrl-C is for the command too
                self.termination.set_result(int(number))
            self.drain.set()
        elif number != signal.SIGHUP:  # one closed terminal sends several
            self.stop.set()


async def run_locked(checkout: Checkout, name: str, argv: Sequence[str], ttl_s: float, wait_s: float) -> LockExit:
    """A first signal is passed on, but SIGINT only at a terminal. A second stops it."""
    if not argv:
        raise InvalidInput("Give a command to run under the lease.")
    require_text_path(checkout.folder)
    require_own_proc()
    fences = ambient_fences(checkout)
    require_not_under(fences, name)
    with _Interrupts() as interrupts:
        with suppress(OSError):  # it gets ready while we wait for the lease, and `run_child` reports a failure
            watchdog.start()
        interrupted = asyncio.create_task(interrupts.drain.wait())
        acquiring = asyncio.create_task(acquire(checkout, name, ttl_s, wait_s, fences=fences))
        try:
            await asyncio.wait([acquiring, interrupted], return_when=asyncio.FIRST_COMPLETED)
            if not interrupts.drain.is_set():
                interrupted.add_done_callback(_explain_draining)
                return interrupts.exit(await _run(checkout, acquiring.result(), argv, interrupts))
            if (await asyncio.wait([acquiring], timeout=_LAST_CHANCE_S))[0] and not acquiring.exception():
                await acquiring.result().abandon()
            return interrupts.exit(INTERRUPTED)
        finally:
            watchdog.dismiss()  # a later command is to inherit this process's folder and limits as they are by then
            await stop(interrupted, acquiring)


async def _run(checkout: Checkout, lease: HeldLease, argv: Sequence[str], interrupts: _Interrupts) -> int:
    holding, had_terminal = kept_through_outages(checkout, lease), asyncio.Event()
    if holding is lease:  # in a job the command is frozen, and only at the deadline
        lease.heartbeat.renew_for_command()
    try:
        status, killed_by, *_ = await run_child(
            checkout,
            holding,
            argv,
            env={_GROUPS_VARIABLE: " ".join(interrupts.groups)},
            stdin=None,
            stop=interrupts.stop,
            pass_on=interrupts.termination,
            foreground=True,
            on_terminal_back=had_terminal.set,
        )
    except CannotExecute as error:
        logger.warning("%s", error)
        status, killed_by = error.status, 0
    except BaseException as error:
        await holding.abandon()
        if isinstance(error, CannotStart) and isinstance(error.__cause__, Error):
            raise error.__cause__ from None  # it has an exit code of its own
        raise
    await holding.finish()
    if killed_by == signal.SIGINT and had_terminal.is_set() and not interrupts.drain.is_set():
        interrupts.saw_ctrl_c = True
        os.killpg(0, signal.SIGINT)  # whoever called us has missed it
    return INTERRUPTED if interrupts.stop.is_set() else status


def _explain_draining(interrupted: asyncio.Task[object]) -> None:
    if not interrupted.cancelled():
        logger.warning("waiting for the command to finish; signal again to stop it")
