"""`runners`, `runner drain`, and `queue list`, `pause` and `resume`."""

from bucketlog.cli import text
from bucketlog.cli.options import Option, takes
from bucketlog.cli.session import Session
from bucketlog.jobs.model import Queue, RunnerInfo

_QUEUE = Option("QUEUE", 'the queue\'s name, such as "default"')
_NAMES_SHOWN = 4


@takes()
async def list_runners(session: Session) -> None:
    async with session.open_to_write() as db:
        heading = "RUNNER", "STATE", "VERSION", "LAG", "JOBS", "QUEUES", "DEFINITIONS"
        session.listing(runners := await db.runners.list(), "runner", db.position, heading, _runner_row)
        if any(runner.state == "silent" for runner in runners):
            session.console.note("A silent runner did not answer. It is dead, or far behind.")


def _runner_row(runner: RunnerInfo) -> tuple[str, ...]:
    lag = "" if runner.lag_s is None else text.duration(runner.lag_s)
    jobs = f"{len(runner.running)}/{runner.concurrency or '?'}"
    return runner.name, runner.state, runner.version or "", lag, jobs, _some(runner.queues), _some(runner.definitions)


def _some(names: list[str]) -> str:
    more = len(names) - _NAMES_SHOWN
    return ", ".join(names[:_NAMES_SHOWN]) + f" and {more:,} more" * (more > 0)


@takes(Option("RUNNER", "a name from `bucketlog runners`, or the part before its slash for all of those there"))
async def drain(session: Session) -> int:
    name = session.args.runner
    async with session.open_to_write() as db:
        if not (runners := await db.runners.drain(name)):
            message = f"There is no runner {name!r} at commit {db.position.commit}. `bucketlog runners` lists them."
            return session.absent(message, db.position, name=name)
        for runner in runners:
            session.console.done({"name": runner}, f"{runner} is told to finish its jobs and exit.")
    return 0


@takes()
async def list_queues(session: Session) -> None:
    async with session.open() as db:
        heading = "QUEUE", "STATE", "READY", "HELD", "RUNNING", "FAILED", "RUNNERS", "OLDEST WAIT"
        session.listing(await db.queues.list(), "queue", db.position, heading, _queue_row)


def _queue_row(queue: Queue) -> tuple[object, ...]:
    state, wait = "paused" if queue.is_paused else "active", text.duration(queue.oldest_wait_s) if queue.ready else ""
    return queue.name, state, queue.ready, queue.held, queue.running, queue.failed, queue.runners, wait


@takes(_QUEUE)
async def pause(session: Session) -> None:
    name = session.args.queue
    async with session.open_to_write() as db:
        is_known = any(queue.name == name for queue in await db.queues.list())
        _report(session, await db.queues.pause(name), is_paused=True)
        if not is_known:
            session.console.note(
                f"No job or runner has the queue {name!r} just now. `bucketlog queue list` shows them."
            )


@takes(_QUEUE)
async def resume(session: Session) -> None:
    async with session.open_to_write() as db:
        _report(session, await db.queues.resume(session.args.queue), is_paused=False)


def _report(session: Session, changed: bool, is_paused: bool) -> None:
    name, state = session.args.queue, "paused" if is_paused else "active"
    line = f"The queue {name!r} {'is now' if changed else 'was already'} {state}."
    session.console.done({"name": name, "is_paused": is_paused, "changed": changed}, line)
