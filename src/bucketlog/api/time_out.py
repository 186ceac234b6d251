"""The program that a renewer starts for a callable that blocks its runner. Its input ends when that code does."""

import asyncio
import os

import msgspec

from bucketlog.api.database import checkout_of
from bucketlog.api.opening import open_async
from bucketlog.jobs.runner.block_watch import Overdue
from bucketlog.jobs.runner.overdue import time_out
from bucketlog.supervisor.renewer.shared_file import Place, SharedFile


async def _run(place: Place, overdue: Overdue) -> None:
    loop, has_ended = asyncio.get_running_loop(), asyncio.Event()

    def note_end() -> None:
        loop.remove_reader(0)
        has_ended.set()

    loop.add_reader(0, note_end)
    async with open_async(os.fsdecode(overdue.workspace), follow=False, bucket=place.bucket()) as db:
        await time_out(checkout_of(db), overdue.call, overdue.ttl_s, has_ended)


def main(file: str, place: str, overdue: str) -> None:
    places = SharedFile(int(file)).places.read() or {}
    asyncio.run(_run(places[int(place)], msgspec.json.decode(overdue, type=Overdue)))
