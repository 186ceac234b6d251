"""Runs a job's code once under its tenure: a command or named function in a child, or a callable in this process."""

import asyncio
import contextvars
import inspect
import os
import signal
import subprocess
import sys
import tempfile
import threading
import traceback
import types
from collections.abc import Awaitable, Callable, Generator
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, Final, TypeVar

from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.environment import write_all
from bucketlog.errors import CannotStart, InvalidInput
from bucketlog.job_clock import on_clock
from bucketlog.jobs.definitions import JobDefinition, JobFunction, read_text
from bucketlog.jobs.model import RunningJob
from bucketlog.jobs.transcript import Transcript
from bucketlog.leases.fences import entered_fences, fenced_by
from bucketlog.leases.holder import Tenure
from bucketlog.local.folder import WORKSPACE_VARIABLE
from bucketlog.protocol.documents import MAX_COMMIT_BYTES, encode_value, parse_json, require_transaction

T = TypeVar("T")

_LAST_OUTPUT_WAIT_S: Final = 1.0  # a process that left the job's group may hold the pipe open
_CANCEL_GRACE_S: Final = 5.0
_STOPPED_STATUSES: Final = [128 + number for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)]
_CANCEL_WAIT_S: Final = 1.0
_FROZEN_LOOK_S: Final = 0.1
_SMALL_RESULT_BYTES: Final = 16 << 10  # quicker to read than to hand to a thread


class Ending(Struct):
    """Filled in as the code runs, so that an attempt that is cut short keeps its output."""

    transcript: Transcript
    succeeded: bool = False
    result: Any = None  # a `txn` document, not yet checked
    exit_status: int | None = None
    was_signalled: bool = False  # it failed after a signal to stop, which may have come from outside
    error: str = ""  # fit for the log: it holds nothing that the job printed or raised
    exception: str = ""
    straggler: asyncio.Task[None] | None = None  # a callable that could not be stopped

    def refusal(self, error: Exception) -> str:
        """Why its result was not saved, fit for the log."""
        return f"Its result was not saved. {self.transcript.secrets.masked_in_part(str(error))}"


class Executor:
    """Runs the code of one runner's jobs."""

    def __init__(self, checkout: Checkout, async_in_threads: bool) -> None:
        """A blocking caller's functions use the blocking API, which would deadlock on the database's own loop."""
        self._checkout = checkout
        self._async_in_threads = async_in_threads
        self._bystander: subprocess.Popen[bytes] | None = None

    async def run(
        self, definition: JobDefinition, job: RunningJob, tenure: Tenure, stop: asyncio.Event, ending: Ending
    ) -> None:
        """Returns when the code ends, or soon after `stop` is set.

        Raises `LeaseLost` if the tenure ends first, and `CannotStart` if none of the job's code ran.
        """
        if callable(definition.function):
            await self._call(definition.function, job, tenure, stop, ending)
            return
        with ExitStack() as cleanup:
            try:
                temporary = tempfile.TemporaryDirectory(prefix="bucketlog-job-", ignore_cleanup_errors=True)
                folder = Path(cleanup.enter_context(temporary))
                unstarted = folder / "unstarted"
                if definition.function:
                    unstarted.touch()
                bystander = self._living_bystander()
                pipe = os.pipe()
            except OSError as error:
                raise CannotStart(f"Could not prepare its process: {error}.") from error
            child = [sys.executable, "-Pum", "bucketlog.jobs.function_child", definition.function, str(unstarted)]
            await self._spawn(definition.command or child, job, tenure, stop, ending, pipe, folder / "result.json")
            if not ending.succeeded:
                ending.was_signalled = ending.exit_status in _STOPPED_STATUSES or bystander.poll() is not None
            if definition.function and unstarted.exists() and not (stop.is_set() or ending.was_signalled):
                last_line = ending.transcript.tail.decode(errors="replace").strip().rpartition("\n")[2]
                raise CannotStart(f"Could not load {definition.function}: {last_line or 'its process exited'}")

    def close(self) -> None:
        if self._bystander:
            with self._bystander:
                self._bystander.kill()

    def _living_bystander(self) -> "subprocess.Popen[bytes]":
        """An idle process. Only a signal to all of a service's processes ends it, and a job may handle that one."""
        if self._bystander is None or self._bystander.poll() is not None:
            self.close()
            self._bystander = subprocess.Popen(
                ["/bin/sh", "-c", "read -r _"],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                cwd="/",
                start_new_session=True,
            )
        return self._bystander

    async def _call(
        self, function: JobFunction, job: RunningJob, tenure: Tenure, stop: asyncio.Event, ending: Ending
    ) -> None:
        """A thread cannot be frozen. While the tenure is suspended it runs on, and its writes wait."""
        is_in_thread = False

        async def call() -> None:
            nonlocal is_in_thread
            if not await tenure.goes_on_after(0):
                return
            try:
                with on_clock(tenure.clock), fenced_by(self._checkout, tenure):
                    if inspect.iscoroutinefunction(function) and not self._async_in_threads:
                        result = function(job)
                    else:
                        is_in_thread = True
                        result = await _in_thread(lambda: self._call_plainly(function, job))
                        is_in_thread = False
                        if tenure.has_ended:
                            return
                    ending.result = await only_under_lease(result, tenure) if inspect.isawaitable(result) else result
                ending.succeeded = True
            except (Exception, SystemExit) as error:
                ending.error = f"It raised {type(error).__name__}."
                ending.exception = ending.transcript.secrets.masked(traceback.format_exception_only(error)[-1].strip())
                ending.transcript.write(traceback.format_exc().encode(errors="replace"))

        async def until_ended() -> None:
            while not tenure.has_ended:
                await tenure.changed.wait()

        calling = asyncio.create_task(call())
        interruptions = [asyncio.create_task(work) for work in (stop.wait(), until_ended())]
        try:
            await asyncio.wait([calling, *interruptions], return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in interruptions:
                task.cancel()
            ending.straggler = calling
            if not is_in_thread and calling.cancel():
                await asyncio.wait([calling], timeout=_CANCEL_GRACE_S)
            if calling.done():
                ending.straggler = None
        if tenure.has_ended:
            tenure.check()

    def _call_plainly(self, function: JobFunction, job: RunningJob) -> Any:
        result = function(job)
        return asyncio.run(result) if self._async_in_threads and inspect.iscoroutine(result) else result

    async def _spawn(
        self,
        argv: list[str],
        job: RunningJob,
        tenure: Tenure,
        stop: asyncio.Event,
        ending: Ending,
        pipe: tuple[int, int],
        result_file: Path,
    ) -> None:
        from bucketlog.supervisor.children import run_child

        env = {
            "BUCKETLOG_JOB_ID": job.id,
            "BUCKETLOG_JOB_NAME": job.name,
            "BUCKETLOG_JOB_ARGS": encode_value(job.args, "args").decode(),
            "BUCKETLOG_JOB_ATTEMPT": str(job.attempt),
            "BUCKETLOG_RESULT": str(result_file),
        }
        reading, writing = pipe
        relay = _relay_output(reading, ending.transcript)
        workspace = self._checkout.folder.parent
        env[WORKSPACE_VARIABLE] = str(workspace)
        if os.environ.get("BUCKETLOG_DIR"):  # the runner may have been told of another checkout
            env["BUCKETLOG_DIR"] = str(workspace)
        try:
            ending.exit_status = await run_child(
                self._checkout, tenure, argv, env=env, cwd=workspace, stdout=writing, stderr=writing, stop=stop
            )
        finally:
            os.close(writing)
            await asyncio.wait([relay], timeout=_LAST_OUTPUT_WAIT_S)
        ending.error = f"It exited with status {ending.exit_status}." if ending.exit_status else ""
        try:
            read = partial(_read_result, result_file)
            result = await self._checkout.env.offload(read) if _is_large(result_file) else read()
            if not ending.exit_status or split_result(result)[1] is not None:
                ending.result, ending.succeeded = result, not ending.exit_status
        except InvalidInput as error:
            ending.error = f"{ending.error} {ending.refusal(error)}".lstrip()


def split_result(result: Any) -> tuple[dict[str, Any], str | None]:
    """The fields of its `txn` document, and its `fail`, which says why the attempt has failed all the same."""
    if not isinstance(result, dict):
        return require_transaction({} if result is None else result), None
    if not isinstance(failure := result.get("fail"), str | None):
        raise InvalidInput('`fail` must be text that says why, such as "3 tests failed".')
    return require_transaction({name: value for name, value in result.items() if name != "fail"}), failure


def _is_large(path: Path) -> bool:
    with suppress(OSError):
        return path.stat().st_size > _SMALL_RESULT_BYTES
    return False


def _read_result(path: Path) -> Any:
    if not path.exists():
        return None
    if not path.is_file():
        raise InvalidInput("BUCKETLOG_RESULT must be an ordinary file.")
    text = read_text(path, 2 * MAX_COMMIT_BYTES)
    if text.strip() in ("", "null"):  # what a full disk, or a failed step of a pipe, leaves
        raise InvalidInput("BUCKETLOG_RESULT holds no document. Write {} there, or leave no file.")
    return parse_json(text, "BUCKETLOG_RESULT", may_quote=False)


def _relay_output(pipe: int, transcript: Transcript) -> asyncio.Future[None]:
    """Any output goes through a thread, so that a slow reader of our standard error holds up only the job."""
    loop, source = asyncio.get_running_loop(), open(pipe, "rb", buffering=0)  # noqa: SIM115
    read, ended = partial(source.read, 1 << 16), loop.create_future()

    def relay(first: bytes) -> None:
        with source:
            for chunk in chain([first], iter(read, b""), [b""]):
                masked = transcript.write(chunk, is_last=not chunk)
                with suppress(OSError):
                    write_all(2, masked)

    def on_readable() -> None:
        loop.remove_reader(pipe)
        if first := read():
            _in_thread(partial(relay, first)).add_done_callback(lambda _: ended.set_result(None))
        else:
            source.close()
            ended.set_result(None)

    loop.add_reader(pipe, on_readable)
    return ended


def _in_thread(work: Callable[[], T]) -> asyncio.Future[T]:
    """A thread of its own: jobs may run for hours, and would starve the pool that the checkout needs."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(work())
        except (StopIteration, SystemExit, KeyboardInterrupt) as error:  # these would end or confuse the event loop
            future.set_exception(RuntimeError(f"the function raised {error!r}"))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=contextvars.copy_context().run, args=[run], name="bucketlog job", daemon=True).start()
    return asyncio.wrap_future(future)


@types.coroutine
def only_under_lease(work: Awaitable[T], tenure: Tenure) -> Generator[Any, None, T]:
    """Await `work`, but hold back its wakings, even a cancellation, while it or a lease that it took is suspended."""
    steps = _awaiting(work)
    thrown: BaseException | None = None
    while True:
        try:
            awaited = steps.send(None) if thrown is None else steps.throw(thrown)
        except StopIteration as end:
            result: T = end.value
            return result
        thrown = None
        try:
            yield awaited
        except GeneratorExit:
            steps.close()
            raise
        except BaseException as error:
            thrown = error
        while _is_frozen(tenure):
            try:
                yield from _thaw(tenure).__await__()
            except asyncio.CancelledError as error:
                thrown = error


async def _awaiting(work: Awaitable[T]) -> T:
    return await work


def _is_frozen(tenure: Tenure) -> bool:
    return not tenure.has_ended and any(isinstance(it, Tenure) and it.freezes for it in entered_fences())


async def _thaw(tenure: Tenure) -> None:
    while _is_frozen(tenure):
        await asyncio.sleep(_FROZEN_LOOK_S)
    if tenure.has_ended:
        await asyncio.sleep(_CANCEL_WAIT_S)  # so that it wakes to the cancellation that is on its way
