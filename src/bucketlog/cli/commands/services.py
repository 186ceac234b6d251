"""`follow` and `work`, which run until they are stopped."""

import asyncio
import logging
import signal
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, get_args

from msgspec.structs import asdict

from bucketlog.api.database import checkout_of
from bucketlog.checkout import Checkout
from bucketlog.cli import logs
from bucketlog.cli.options import CONFIG, TTL, Option, address, positive_seconds, takes, whole_number
from bucketlog.cli.session import LAST_READ, Session
from bucketlog.errors import Diverged, NotRestored
from bucketlog.jobs.model import DEFAULT_QUEUE, Outcome, WorkControl, WorkEvent
from bucketlog.operating_system import share_memory_among_threads

_LOOK_S = 1.0
_OUTAGE_S = 5.0  # of failing polls; single failures are everyday
_METRICS = Option("--metrics [HOST:]PORT", "serve Prometheus metrics; on loopback unless HOST is given", type=address)


@takes(_METRICS, is_service=True)
async def follow(session: Session) -> None:
    stopped: asyncio.Future[Any] = asyncio.get_running_loop().create_future()

    def on_signal(number: int) -> None:
        if not stopped.done():
            stopped.set_result(number)

    session.on_signal = on_signal
    async with session.open(follow=True, max_staleness=None) as db:
        checkout = checkout_of(db)
        start = await checkout.read_as_is(lambda _: db.position)
        with suppress(OSError):
            (checkout.folder / LAST_READ).touch()
        checking = checkout.in_background(_keep_checking(checkout, _last_read_ns(checkout)))
        with _monitored(session, checkout):
            logs.event("following", url=checkout.url, commit=start.commit, lineage=start.lineage)
            await asyncio.wait([stopped, checking], return_when=asyncio.FIRST_COMPLETED)
            if checking.done():
                checking.result()
            logs.event("stopped", signal=signal.Signals(stopped.result()).name)


async def _keep_checking(checkout: Checkout, read_at: int | None) -> None:
    """For other commands' reads, which keep it awake, and for errors that only a person can mend."""
    while True:
        await checkout.poller.rest(_LOOK_S)
        if read_at != (read_at := _last_read_ns(checkout)):
            checkout.poller.wake()
        if isinstance(error := checkout.health.error, Diverged | NotRestored):
            raise error
        checkout.client.require_keys()


def _last_read_ns(checkout: Checkout) -> int | None:
    with suppress(OSError):
        return (checkout.folder / LAST_READ).stat().st_mtime_ns
    return None


@takes(
    Option("--until-idle", "end when its queues have no job running, and none that it could start"),
    Option("--idle-timeout SECONDS", "end once it has had no job for this long, such as 2m", type=positive_seconds),
    Option("--max-jobs N", "claim no more than N jobs, and end when they have", type=whole_number),
    TTL,
    Option("-j --concurrency N", "jobs at once; 1", type=whole_number, default=1),
    Option("--queue QUEUE", 'take work from this queue instead of "default"; may be repeated', action="append"),
    CONFIG,
    _METRICS,
    is_service=True,
)
async def work(session: Session) -> int:
    share_memory_among_threads()
    args, control = session.args, WorkControl()
    events = {"started": 0} | {outcome: 0 for outcome in get_args(Outcome) if outcome != "running"}

    def on_signal(number: int) -> None:
        if number == signal.SIGHUP and control.was_signalled:  # one closed terminal sends several
            return
        control.signal()
        hint = None if control.is_stopping else "a second signal stops the running jobs"
        logs.event("stopping" if control.is_stopping else "draining", signal=signal.Signals(number).name, hint=hint)

    def on_event(event: WorkEvent) -> None:
        events[event.kind] += 1
        fields = asdict(event)
        level = logging.WARNING if event.kind in ("failed", "timeout", "lost") else logging.INFO
        logs.event(f"job {fields.pop('kind')}", level, **fields)

    session.on_signal = on_signal
    async with session.open(follow=True, max_staleness=5.0) as db:
        checkout = checkout_of(db)
        with _monitored(session, checkout, events):
            place = {"url": checkout.url, "workspace": str(checkout.folder.parent)}
            logs.event("working", **place, concurrency=args.concurrency, queues=args.queue or [DEFAULT_QUEUE])
            report = await db.work(
                concurrency=args.concurrency,
                ttl=args.ttl,
                until_idle=args.until_idle,
                idle_timeout=args.idle_timeout,
                max_jobs=args.max_jobs,
                queues=args.queue,
                config=args.config,
                control=control,
                on_event=on_event,
                json_output=session.console.is_json,
            )
        outcomes = asdict(report)
        obstacles = [f"Could not start {name!r}. {reason}" for name, reason in outcomes.pop("cannot_start").items()]
        counts = (f"{count:,} {outcome}" for outcome, count in outcomes.items() if count or outcome == "done")
        session.console.done(report, f"Jobs: {', '.join(counts)}.", *obstacles)
    return 1 if obstacles else 0


@contextmanager
def _monitored(session: Session, checkout: Checkout, job_events: Mapping[str, int] | None = None) -> Iterator[None]:
    with ExitStack() as stack:
        stack.callback(logs.flush)  # before the command's result or error
        if session.args.metrics:
            from bucketlog.cli.metrics import serving

            stack.enter_context(serving(session.args.metrics, checkout, job_events))
        stack.callback(asyncio.create_task(_log_changes(checkout)).cancel)
        yield


async def _log_changes(checkout: Checkout) -> None:
    """Outages and new lineages, once each; and with `--verbose`, the commits reached."""
    health, client, env = checkout.health, checkout.client, checkout.env
    shown, confirmed, failures = health.header, health.confirmed_at, client.failures
    failing_since: float | None = None
    is_out = False
    while True:
        await checkout.poller.rest(_LOOK_S)
        if (health := checkout.health).confirmed_at > confirmed:
            if is_out and failing_since is not None:
                logs.event("bucket reachable again", outage_s=round(env.now() - failing_since))
            confirmed, failures, failing_since, is_out = health.confirmed_at, client.failures, None, False
        elif client.failures > failures:
            failing_since = failing_since or env.now()
            if not is_out and env.now() - failing_since >= _OUTAGE_S:
                is_out = True
                logs.event("bucket unreachable", logging.WARNING, reason=client.reason().strip(" ()"))
        if (header := health.header) and shown:
            if header.position.lineage != shown.position.lineage:
                logs.event("lineage changed", commit=header.position.commit, lineage=header.position.lineage.hex())
            elif header.position.commit != shown.position.commit:
                logs.event("caught up", logging.DEBUG, commit=header.position.commit)
        shown = header
