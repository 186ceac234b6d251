"""`runners`, `runner drain`, `pause`, `resume` and `reload`, and `queue list`, `pause` and `resume`."""

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.cli import text
from bucketlog.cli.options import Option, takes
from bucketlog.cli.session import Session
from bucketlog.jobs.model import Queue, RunnerInfo
from bucketlog.jobs.runner.roll_call import machine_named, runners_named

_QUEUE = Option("QUEUE", 'the queue\'s name, such as "default"')
_RUNNER_HELP = "a name from `bucketlog runners`, or the part before its slash, which names its machine"
_RUNNER = Option("RUNNER", _RUNNER_HELP)
_NAMES_SHOWN = 4


@takes()
async def list_runners(session: Session) -> None:
    async with session.open_to_write() as db:
        heading = "RUNNER", "STATE", "VERSION", "LAG", "JOBS", "QUEUES", "DEFINITIONS"
        session.listing(runners := await db.runners.list(), "runner", db.position, heading, _runner_row)
        if any(runner.state == "silent" for runner in runners):
            session.console.note("A silent runner did not answer. It is dead, or far behind.")
        for it in await db.runners.aside():
            session.console.note(f"{it.machine} takes no {f'{it.job!r} ' * bool(it.job)}jobs. {it.reason}")


def _runner_row(runner: RunnerInfo) -> tuple[str, ...]:
    lag = "" if runner.lag_s is None else text.duration(runner.lag_s)
    jobs = f"{len(runner.running)}/{runner.concurrency or '?'}"
    return runner.name, runner.state, runner.version or "", lag, jobs, _some(runner.queues), _some(runner.definitions)


def _some(names: list[str]) -> str:
    more = len(names) - _NAMES_SHOWN
    return ", ".join(names[:_NAMES_SHOWN]) + f" and {more:,} more" * (more > 0)


@takes(_RUNNER)
async def drain(session: Session) -> int:
    name = session.args.runner
    async with session.open_to_write() as db:
        if not (runners := await db.runners.drain(name)):
            return _absent(session, db)
        for runner in runners:
            session.console.done({"name": runner}, f"{runner} is told to finish its jobs and exit.")
    return 0


@takes(Option("[RUNNER]", f"only this one: {_RUNNER_HELP}"))
async def reload(session: Session) -> int:
    name = session.args.runner
    async with session.open_to_write() as db:
        if not await db.runners.reload(name):
            return _absent(session, db)
        session.console.done({"name": name}, f"{name or 'Every runner'} is told to read its bucketlog.toml again.")
    return 0


def _absent(session: Session, db: AsyncDatabase) -> int:
    name = session.args.runner
    message = f"There is no runner {name!r} at commit {db.position.commit}. `bucketlog runners` lists them."
    return session.absent(message, db.position, name=name)


@takes(_RUNNER, Option("-m --message TEXT", "say why, for `runners` to show", default=""))
async def pause_runner(session: Session) -> None:
    name = machine_named(session.args.runner)
    async with session.open_to_write() as db:
        _report(session, "machine", name, await db.runners.pause(session.args.runner, session.args.message), True)
        if not await checkout_of(db).read(lambda view: runners_named(view, name), None):
            session.console.note(f"No runner of {name!r} is up just now. `bucketlog runners` lists those that are.")


@takes(_RUNNER)
async def resume_runner(session: Session) -> None:
    async with session.open_to_write() as db:
        name = session.args.runner
        _report(session, "machine", machine_named(name), await db.runners.resume(name), is_paused=False)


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
        _report(session, "queue", name, await db.queues.pause(name), is_paused=True)
        if not is_known:
            session.console.note(
                f"No job or runner has the queue {name!r} just now. `bucketlog queue list` shows them."
            )


@takes(_QUEUE)
async def resume(session: Session) -> None:
    async with session.open_to_write() as db:
        _report(session, "queue", session.args.queue, await db.queues.resume(session.args.queue), is_paused=False)


def _report(session: Session, kind: str, name: str, changed: bool, is_paused: bool) -> None:
    state = "paused" if is_paused else "active"
    line = f"The {kind} {name!r} {'is now' if changed else 'was already'} {state}."
    session.console.done({"name": name, "is_paused": is_paused, "changed": changed}, line)
