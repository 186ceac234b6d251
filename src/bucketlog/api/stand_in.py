"""The program that a renewer starts for a job whose runner is blocked."""

import asyncio
import os
from contextlib import suppress
from typing import Final

import msgspec

from bucketlog.api.database import checkout_of
from bucketlog.api.opening import open_async
from bucketlog.jobs.ledger.stragglers import StragglerMark
from bucketlog.jobs.runner.block_watch import Child, Overdue
from bucketlog.jobs.runner.overdue import save_end, time_out
from bucketlog.supervisor.renewer.runner_process import RunnerProcess
from bucketlog.supervisor.renewer.shared_file import Alarm, SharedFile

_LOOK_S: Final = 0.25


async def _run(file: SharedFile, place: int, runner: RunnerProcess, overdue: Overdue) -> None:
    bucket = (file.places.read() or {})[place].bucket()
    async with open_async(os.fsdecode(overdue.workspace), follow=False, bucket=bucket) as db:
        if isinstance(overdue.job, Child):
            await save_end(checkout_of(db), overdue.job)
        else:
            mark = StragglerMark(checkout_of(db), overdue.job.id, overdue.ttl_s)
            while _is_calling(file, runner, overdue):
                if runner.is_running:
                    has_ended = asyncio.Event()
                    timing_out = time_out(checkout_of(db), overdue.job, mark, overdue.ttl_s, has_ended)
                    await asyncio.gather(_watch_call(file, runner, overdue, has_ended), timing_out)
                await asyncio.sleep(_LOOK_S)


async def _watch_call(file: SharedFile, runner: RunnerProcess, overdue: Overdue, has_ended: asyncio.Event) -> None:
    """A pause of a TTL counts as its end for now, since that would end any lease that the runner held itself."""
    paused_s = 0.0
    while paused_s < overdue.ttl_s and _is_calling(file, runner, overdue):
        await asyncio.sleep(_LOOK_S)
        paused_s = 0.0 if runner.is_running else paused_s + _LOOK_S
    has_ended.set()


def _is_calling(file: SharedFile, runner: RunnerProcess, overdue: Overdue) -> bool:
    if not runner.is_alive or runner.has_closed(overdue.descriptor, file.descriptor):
        return False
    with suppress(OSError):
        return any(isinstance(it, Alarm) and it.id == overdue.job.generation for _, it in file.all_orders())
    return True


def main(file: str, place: str, pid: str, started_at: str, overdue: str) -> None:
    runner = RunnerProcess(int(pid), int(started_at))
    asyncio.run(_run(SharedFile(int(file)), int(place), runner, msgspec.json.decode(overdue, type=Overdue)))
