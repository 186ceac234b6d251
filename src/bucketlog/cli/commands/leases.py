"""`lock` and `leases`."""

import asyncio
import os
import signal
from contextlib import suppress
from functools import partial

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.api.leases import wait_s
from bucketlog.api.results import LeaseInfo
from bucketlog.checkout import Checkout
from bucketlog.cli import text
from bucketlog.cli.console import STDERR
from bucketlog.cli.options import MESSAGE, OFFLINE, TTL, YES, Option, seconds, takes, whole_number
from bucketlog.cli.session import Session
from bucketlog.errors import Error, InvalidInput, LeaseHeld
from bucketlog.leases.grants import KINDS, lease_of_kind, read_grant, user_lease

_NOTICEABLE_WAIT_S = 1.0


@takes(
    Option("NAME", "the lease's name"),
    TTL,
    Option("-n --no-wait", "exit 5 if the lease is held; a holder that looks dead is watched first", excludes="wait"),
    Option("-w --wait SECONDS", "wait at most this long, instead of for ever", type=seconds, excludes="wait"),
    Option("-E --held-exit-code CODE", "exit with this instead of 5", type=whole_number),
    example="bucketlog lock deploy -w 60 -- ./deploy.sh production",
    runs_child=True,
)
async def lock(session: Session) -> int:
    from bucketlog.supervisor.locks import run_locked

    args = session.args
    if (args.held_exit_code or 0) > 255:
        raise InvalidInput("An exit code is from 0 to 255.")
    async with session.open(follow=True) as db:
        (checkout := checkout_of(db)).expect_a_write()
        if os.isatty(STDERR):
            checkout.in_background(_explain_the_wait(session, checkout))
        if session.began_ignoring_sigint:  # `run_locked` goes by that
            signal.signal(signal.SIGINT, signal.SIG_IGN)
        try:
            limit_s = wait_s(0 if args.no_wait else args.wait)
            status, is_by_ctrl_c = await run_locked(checkout, user_lease(args.name), args.child, args.ttl, limit_s)
        except LeaseHeld as error:
            if args.held_exit_code is not None:
                error.exit_code = args.held_exit_code
            raise
    if is_by_ctrl_c:  # a script goes on unless its command died of that
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.raise_signal(signal.SIGINT)
    return status


async def _explain_the_wait(session: Session, checkout: Checkout) -> None:
    await asyncio.sleep(_NOTICEABLE_WAIT_S)
    with suppress(Error):  # the acquisition meets it too
        grant = read_grant(checkout.local.view(), user_lease(session.args.name))
        if grant and grant.pid != checkout.env.process_id():
            session.console.note(f"Waiting for {session.args.name!r}, which {grant.holder} (pid {grant.pid}) holds.")


@takes(
    OFFLINE,
    Option("--break NAME", "fence the holder of this lease; it is free once its TTL has passed", excludes="time"),
    Option(f"--kind {'|'.join(KINDS)}", "the kind of lease to break; lock", choices=list(KINDS), default="lock"),
    YES,
    MESSAGE,
    example="bucketlog leases --break deploy -m 'hung since noon'",
)
async def leases(session: Session) -> int:
    async with session.open() as db:
        if (name := getattr(session.args, "break")) is not None:
            return await _break(session, db, name)
        held = await db.leases(offline=session.is_offline)
        heading = "NAME", "KIND", "STATE", "GENERATION", "HOLDER", "PID", "TTL", "FOR"
        session.listing(held, "lease", db.position, heading, partial(_row, checkout_of(db).clock.time()))
    return 0


def _row(now: float, it: LeaseInfo) -> tuple[object, ...]:
    age = text.duration(now - it.granted_at)
    return it.name, it.kind, it.state, it.generation, it.holder, it.pid, f"{it.ttl:g} s", age


async def _break(session: Session, db: AsyncDatabase, name: str) -> int:
    checkout, kind = checkout_of(db), session.args.kind
    await checkout.settle_abandoned_writes()
    if grant := await checkout.read(lambda view: read_grant(view, lease_of_kind(kind, name)), 0):
        holder, age = f"{grant.holder} (pid {grant.pid})", text.duration(checkout.clock.time() - grant.granted_at)
        session.require_consent("Break it", f"{holder} has held {name!r} for {age}. This stops its work.")
        generation, message = grant.holders_generation, session.args.message
        if broken := await db.break_lease(name, generation=generation, message=message, kind=kind):
            outcome = f"{holder} can save nothing more, and {name!r} can be taken in {broken.ttl:g} s."
            session.console.done(broken, f"Broken in commit {broken.generation}. {outcome}")
            return 0
        return session.absent(f"That holder has just let go of {name!r}, so nothing was broken.", db.position)
    others = await checkout.read(lambda view: [it for it in KINDS if read_grant(view, lease_of_kind(it, name))], None)
    advice = "To end a job, use `bucketlog job cancel`."
    if others:
        advice = f"To break the {others[0]} lease of that name, use `--kind {others[0]}`."
    what = "lock" if kind == "lock" else f"{kind} lease"
    return session.absent(f"Nobody holds the {what} {name!r}. {advice}", db.position)
