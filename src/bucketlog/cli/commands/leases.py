"""`lock` and `leases`."""

import asyncio
import os
from contextlib import suppress

from bucketlog.api.database import checkout_of
from bucketlog.checkout import Checkout
from bucketlog.cli import text
from bucketlog.cli.console import STDERR
from bucketlog.cli.options import TTL, Option, seconds, takes, whole_number
from bucketlog.cli.session import Session
from bucketlog.errors import Error, InvalidInput, LeaseHeld
from bucketlog.leases.grants import read_grant, user_lease

_NOTICEABLE_WAIT_S = 1.0


@takes(
    Option("NAME", "the lease's name"),
    TTL,
    Option("-n --no-wait", "exit 5 at once if the lease is held", excludes="wait"),
    Option("-w --wait SECONDS", "wait at most this long, instead of for ever", type=seconds, excludes="wait"),
    Option("-E --held-exit-code CODE", "exit with this instead of 5", type=whole_number),
    example="bucketlog lock deploy -w 60 -- ./deploy.sh production",
    runs_child=True,
)
async def lock(session: Session) -> int:
    args = session.args
    if (args.held_exit_code or 0) > 255:
        raise InvalidInput("An exit code is from 0 to 255.")
    async with session.open(follow=True) as db:
        if os.isatty(STDERR):
            checkout = checkout_of(db)
            checkout.in_background(_explain_the_wait(session, checkout))
        try:
            return await db.run_locked(args.name, args.child, ttl=args.ttl, wait=0 if args.no_wait else args.wait)
        except LeaseHeld as error:
            if args.held_exit_code is not None:
                error.exit_code = args.held_exit_code
            raise


async def _explain_the_wait(session: Session, checkout: Checkout) -> None:
    await asyncio.sleep(_NOTICEABLE_WAIT_S)
    with suppress(Error):  # the acquisition meets it too
        grant = read_grant(checkout.view(), user_lease(session.args.name))
        if grant and grant.pid != checkout.env.process_id():
            session.console.note(f"Waiting for {session.args.name!r}, which {grant.holder} (pid {grant.pid}) holds.")


@takes()
async def leases(session: Session) -> None:
    console = session.console
    async with session.open() as db:
        held = await db.leases()
        now = checkout_of(db).client.time()
        if console.is_json:
            console.documents(held)
        elif held:
            heading = "NAME", "KIND", "STATE", "GENERATION", "HOLDER", "PID", "TTL", "FOR"
            rows = [
                (it.name, it.kind, it.state, it.generation, it.holder, it.pid, f"{it.ttl:g} s", text.duration(age_s))
                for it in held
                for age_s in [now - it.granted_at]
            ]
            console.lines(text.table([heading, *rows]))
        session.note_count(len(held), "lease", db.position.commit, db.position.lineage)
