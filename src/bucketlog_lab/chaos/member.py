"""A member's life: its scenario's script until the harness says stop, then proof that it still works."""

import asyncio
import pkgutil
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from bucketlog import errors
from bucketlog.tasks import call_on
from bucketlog_lab.chaos.client import Client, Role
from bucketlog_lab.chaos.files import Shown
from bucketlog_lab.checker.renewals import recording_renewals
from bucketlog_lab.fleet import Link
from bucketlog_lab.simulation import records

_SHOWN_BATCH_MS = 5000  # a killed process loses its last batch, which only the timeline would have used


async def live(link: Link, role: Any) -> None:
    client, loop = Client(msgspec.convert(role, Role)), asyncio.get_running_loop()
    with recording_renewals(
        lambda event: call_on(loop, partial(client.note, event)), client.now, lambda _: client.name
    ):
        await _live(link, client)


async def _live(link: Link, client: Client) -> None:
    async def wait_for_stop() -> None:
        await link.ask()
        client.stopping.set()

    waiting, watching = asyncio.create_task(wait_for_stop()), asyncio.create_task(_note_advances(client))
    with client.going_on():
        await pkgutil.resolve_name(client.role.script)(client)
    await waiting
    client.tolerated = ()
    with client.going_on():
        await _finish(client)
    watching.cancel()
    await asyncio.wait([watching])
    with client.going_on():
        await client.close()


async def _finish(client: Client) -> None:
    """Faults have stopped, and no process may need a restart."""
    if client.db is None:
        await client.open()
    await client.insist(client.sync)
    with client.clear_of_losses():
        await client.insist(lambda: records.add(client), errors.Conflict)  # another member may be ending a rewind
    await client.insist(lambda: client.scan(f"{client.prefix}count/"))
    for id, store_id in client.in_doubt.items():
        with suppress(errors.HistoryGone):  # its part of the log may have been collected
            await client.insist(partial(client.settle, id, store_id))


async def _note_advances(client: Client) -> None:
    """This also keeps the checkout awake."""
    await client.opened.wait()
    shown = Shown([], [])
    try:
        while True:
            with client.going_on():
                async for position in client.db.follow():
                    shown.commits.append(position.commit)
                    shown.moments_ms.append(round(1000 * client.elapsed_s()))
                    if shown.moments_ms[-1] - shown.moments_ms[0] >= _SHOWN_BATCH_MS:
                        client.note(shown)
                        shown = Shown([], [])
            await asyncio.sleep(0.2)
    finally:
        client.note(shown)
