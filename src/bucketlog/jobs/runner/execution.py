"""Runs a job's code once under its tenure: a command or named function in a child, or a callable in this process."""

import asyncio
import inspect
import os
import signal
import subprocess
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final

from msgspec import Struct

from bucketlog.checkout import Checkout, own_line
from bucketlog.errors import CannotStart, InvalidInput, LeaseLost
from bucketlog.job_clock import JobClockState, on_clock
from bucketlog.jobs.definitions import JobDefinition, JobFunction
from bucketlog.jobs.model import RunningJob, WorkControl
from bucketlog.jobs.output.relay import Echo, Relay
from bucketlog.jobs.output.result_file import ResultFile, split_result
from bucketlog.jobs.output.transcript import Transcript
from bucketlog.jobs.runner.block_watch import BlockWatch, calling_job
from bucketlog.jobs.runner.freezing import only_under_lease
from bucketlog.jobs.runner.readiness import from_workspace
from bucketlog.jobs.threads import in_thread
from bucketlog.leases.fencing.blocks import Block
from bucketlog.leases.fencing.fences import inside, new_block
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.local.folder import WORKSPACE_VARIABLE
from bucketlog.operating_system import require_python
from bucketlog.protocol.documents import encode_value

if TYPE_CHECKING:
    from bucketlog.supervisor.watchdog.messages import Exit

LeaseMethods = Callable[[Checkout, Tenure], object]  # the API's, which lies above jobs

_FUNCTION_CHILD: Final = "bucketlog.jobs.runner.function_child"
_CANCEL_GRACE_S: Final = 5.0
_STOPPING_SIGNALS: Final = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
_OWN_SIGNAL_WAIT_S: Final = 1.0  # a signal to a whole service may reach the job first


class Ending(Struct):
    """How a job's code ended. It is filled in as that runs, so an attempt that is cut short keeps its output."""

    transcript: Transcript
    after_step: Callable[[float], None] = lambda _: None  # of an async callable, with the time at which that began
    is_own: bool = False  # the code ended before it was told to, however late the runner saw that
    is_lingering: bool = False  # the command has exited, and its output or its result is still being taken
    succeeded: bool = False
    result: Any = None  # a `txn` document, not yet checked
    exit_status: int | None = None
    run_clock: JobClockState = JobClockState()  # it stands while the code is frozen or held up
    is_thread_running: bool = False  # kept by the thread itself, since the loop may be blocked
    was_signalled: bool = False  # it failed after a signal that its runner got too
    error: str = ""  # fit for the log: it holds nothing that the job printed or raised
    exception: str = ""
    was_fenced: bool = False  # what it raised is `LeaseLost`
    load_failure: str = ""  # why this runner could not import its function
    straggler: asyncio.Task[None] | None = None  # a callable that could not be stopped
    thread_ended: asyncio.Event | None = None  # if it has a thread, which may outlive that task
    block: Block | None = None  # of a callable
    result_file: ResultFile | None = None  # of a child. It stays until the end is saved, in case the runner hangs.

    def settle(self, was_held: bool) -> None:
        """Work that a callable left running is let go only once the log has taken the attempt's end."""
        if self.block:
            self.block.settle(was_held)

    def note_release(self, lease: HeldLease | None) -> None:
        """Names the lease that a commit is about to close, if that will let the work go."""
        if self.block:
            self.block.note_release(lease.coming_release() if lease else None)

    def note_thawed(self, now: float, until: float) -> None:
        self.run_clock = JobClockState(now - self.run_clock.time_at(now), max(now, until))

    def note_raised(self, error: BaseException) -> None:
        self.error, self.was_fenced = f"It raised {type(error).__name__}.", isinstance(error, LeaseLost)
        self.exception = self.transcript.secrets.masked(traceback.format_exception_only(error)[-1].strip())
        self.transcript.write("".join(traceback.format_exception(error)).encode(errors="replace"))

    def refusal(self, error: Exception) -> str:
        """Why its result was not saved, fit for the log."""
        return f"Its result was not saved. {self.transcript.secrets.masked_in_part(str(error))}"


class Executor:
    """Runs the code of one runner's jobs."""

    def __init__(
        self,
        checkout: Checkout,
        control: WorkControl,
        block_watch: BlockWatch,
        async_in_threads: bool,
        lease_methods: LeaseMethods,
        echo: Echo,
    ) -> None:
        """A blocking caller's functions use the blocking API, which would deadlock on the database's own loop."""
        self._checkout = checkout
        self._control = control
        self.echo, self.block_watch = echo, block_watch
        self._async_in_threads, self._lease_methods = async_in_threads, lease_methods
        self._bystander: subprocess.Popen[bytes] | None = None
        self._tidying: set[asyncio.Task[None]] = set()

    async def run(
        self, definition: JobDefinition, job: RunningJob, tenure: Tenure, stop: asyncio.Event, ending: Ending
    ) -> None:
        """Returns when the code ends, or soon after `stop` is set.

        Raises `LeaseLost` if the tenure ends first, and `CannotStart` if none of the job's code ran.
        """
        if callable(definition.function):
            await self._call(definition.function, job, tenure, stop, ending)
            return
        result_file = ending.result_file = ResultFile(self._checkout, job.generation)
        try:
            python = require_python()
            result_file.prepare(job.id)
            workspace, argv = self._checkout.folder.parent, definition.command
            folder = result_file.make_fresh_folder() if definition.fresh_folder else workspace
            if not argv:
                result_file.unstarted.touch()
                argv = [python, "-Pum", _FUNCTION_CHILD, definition.function, str(result_file.unstarted)]
            elif definition.fresh_folder:
                argv = from_workspace(argv, workspace)
            bystander = self._living_bystander()
            result_file.bystander.write_text(str(bystander.pid))
            relay = Relay(ending.transcript, self.echo, job.id)
        except OSError as error:
            raise CannotStart(f"Could not prepare its process: {error}.") from error
        exit = await self._spawn(argv, folder, definition.env, job, tenure, stop, relay, result_file, ending)
        ending.exit_status = exit.status
        if exit.was_told_to_end:
            return
        await take_result(result_file, ending, stop)
        ending.was_signalled = exit.status != 0 and await self._was_signalled_too(exit, bystander)
        if definition.function and result_file.unstarted.exists() and not ending.was_signalled:
            last_line = ending.transcript.tail.decode(errors="replace").strip().rpartition("\n")[2]
            ending.load_failure = f"Could not load {definition.function}: {last_line or 'its process exited'}"
            if not result_file.unstarted.stat().st_size:  # it has done none of the job's work
                raise CannotStart(ending.load_failure)
        ending.is_own, ending.is_lingering = True, False
        if ending.transcript.tail:
            await self.echo.catch_up(stop)

    def tidy(self, result_file: ResultFile) -> None:
        """Removes an attempt's files, without holding up the loop."""

        async def remove() -> None:
            await self._checkout.env.offload(result_file.remove)

        self._tidying.add(task := self._checkout.in_background(remove()))
        task.add_done_callback(self._tidying.discard)

    async def wait_until_tidy(self) -> None:
        if self._tidying:
            await asyncio.wait(self._tidying)

    def close(self) -> None:
        self.block_watch.close()
        self._end_bystander()

    def _end_bystander(self) -> None:
        if self._bystander:
            with self._bystander:
                self._bystander.kill()

    async def _was_signalled_too(self, exit: "Exit", bystander: "subprocess.Popen[bytes]") -> bool:
        """A status such as 143 proves nothing, since any program may give it."""
        control = self._control

        def is_proven() -> bool:
            is_service_ending = control.is_draining and bystander.poll() is not None
            return is_service_ending or (control.was_signalled and exit.signal in _STOPPING_SIGNALS)

        is_suspect = control.is_draining or bystander.poll() is not None or exit.status - 128 in _STOPPING_SIGNALS
        if is_suspect and not is_proven():
            await asyncio.sleep(_OWN_SIGNAL_WAIT_S)
        return is_proven()

    def _living_bystander(self) -> "subprocess.Popen[bytes]":
        """An idle process. Only a signal to all of a service's processes ends it, and a job may handle that one."""
        from bucketlog.supervisor.watchdog.family import BYSTANDER_SCRIPT

        if self._bystander is None or self._bystander.poll() is not None:
            self._end_bystander()
            self._bystander = subprocess.Popen(
                ["/bin/sh", "-c", BYSTANDER_SCRIPT],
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
        unstarted: CannotStart | None = None

        async def call() -> None:
            nonlocal is_in_thread, unstarted
            if not await tenure.goes_on_after(0):
                return
            calling_job.set(job.id)
            try:
                with on_clock(tenure.clock), own_line(), inside(block := new_block(self._checkout, tenure)):
                    ending.block, vars(job)["_lease"] = block, self._lease_methods(self._checkout, tenure)
                    if inspect.iscoroutinefunction(function) and not self._async_in_threads:
                        result = function(job)
                    else:
                        try:
                            on_end = asyncio.Event()
                            working = in_thread(lambda: self._call_plainly(function, job, ending), on_end)
                        except RuntimeError as error:
                            unstarted = CannotStart(f"It needs a thread: {error}.")
                            return
                        is_in_thread, ending.thread_ended = True, on_end
                        result = await working
                        is_in_thread = False
                        if tenure.has_ended:
                            return
                    if inspect.isawaitable(result):
                        result = await only_under_lease(result, tenure, ending.after_step)
                    ending.result = result
                ending.succeeded = True
            except (Exception, SystemExit) as error:
                if ending.block:
                    ending.note_raised(error)
                else:
                    unstarted = CannotStart(str(error))
            finally:
                if not ending.is_thread_running:
                    self.block_watch.note_end(job.id)  # another job may block the loop before this one's end is seen

        async def until_ended() -> None:
            while not tenure.has_ended:
                await tenure.changed.wait()

        calling = asyncio.create_task(call())
        interruptions = [asyncio.create_task(work) for work in (stop.wait(), until_ended())]
        try:
            await asyncio.wait([calling, *interruptions], return_when=asyncio.FIRST_COMPLETED)
            ending.is_own = calling.done() and not (tenure.has_ended or unstarted)
        finally:
            if not calling.done() and tenure.is_suspended:  # a frozen task wakes only to this
                tenure.end("its job was stopped")
            for task in interruptions:
                task.cancel()
            ending.straggler = calling
            if not is_in_thread and calling.cancel():
                await asyncio.wait([calling], timeout=_CANCEL_GRACE_S)
            if calling.done():
                ending.straggler = None
        if unstarted:
            raise unstarted
        if tenure.has_ended:
            tenure.check()

    def _call_plainly(self, function: JobFunction, job: RunningJob, ending: Ending) -> Any:
        result, ending.is_thread_running = None, True
        try:
            with self.block_watch.in_thread(job.id):
                result = function(job)
                return asyncio.run(result) if self._async_in_threads and inspect.iscoroutine(result) else result
        finally:
            ending.is_thread_running = False
            if ending.straggler or self._async_in_threads or not inspect.isawaitable(result):
                self.block_watch.note_end(job.id)

    async def _spawn(
        self,
        argv: list[str],
        folder: Path,
        env: dict[str, str],
        job: RunningJob,
        tenure: Tenure,
        stop: asyncio.Event,
        relay: Relay,
        result_file: ResultFile,
        ending: Ending,
    ) -> "Exit":
        from bucketlog.supervisor.children import run_child

        def on_lingering() -> None:
            ending.is_lingering = True
            relay.note_exit()

        env = env | {
            "BUCKETLOG_JOB_ID": job.id,
            "BUCKETLOG_JOB_NAME": job.name,
            "BUCKETLOG_JOB_ARGS": encode_value(job.args, "args").decode(),
            "BUCKETLOG_JOB_ATTEMPT": str(job.attempt),
            "BUCKETLOG_RESULT": str(result_file.path),
        }
        workspace = self._checkout.folder.parent
        env[WORKSPACE_VARIABLE] = str(workspace)
        if os.environ.get("BUCKETLOG_DIR"):  # the runner may have been told of another checkout
            env["BUCKETLOG_DIR"] = str(workspace)
        try:
            exit = await run_child(
                self._checkout,
                tenure,
                argv,
                env=env,
                cwd=folder,
                stdout=relay.writing,
                stderr=relay.writing,
                stop=stop,
                exit_file=result_file.exit,
                on_lingering=on_lingering,
                on_thawed=ending.note_thawed,
            )
            on_lingering()
            relay.is_cut_short = exit.has_cut_output
            return exit
        finally:
            await relay.finish()


async def take_result(result_file: ResultFile, ending: Ending, stop: asyncio.Event) -> None:
    ending.error = f"It exited with status {ending.exit_status}." if ending.exit_status else ""
    try:
        result = await result_file.read(stop)
        if not ending.exit_status or split_result(result)[1] is not None:
            ending.result, ending.succeeded = result, not ending.exit_status
    except InvalidInput as error:
        ending.error = f"{ending.error} {ending.refusal(error)}".lstrip()
