"""Members that mostly read what they keep, so that they become narrow."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from unittest import mock

from bucketlog.writer.round import section_keeper
from bucketlog_lab.simulation import records
from bucketlog_lab.simulation.client import Activity, Client
from bucketlog_lab.simulation.loop import running_loop

KEEPS = (("key/",), ("count/", "key/"), ("bulk/1", "count/"), ("bulk/", "doc/", "key/"), ("key/1",))


def _kept(client: Client) -> str:
    return client.rng.choice(client.stage.keeps[client.node.machine.name[0]])


async def read_kept(client: Client) -> None:
    for _ in range(client.rng.randint(1, 4)):
        prefix = _kept(client)
        await (client.scan(prefix) if client.rng.random() < 0.7 else client.get(f"{prefix}{client.rng.randrange(3)}"))
        await asyncio.sleep(client.rng.uniform(0, 0.4))


async def watch_kept(client: Client) -> None:
    await client.watch(_kept(client), client.node.db.position.commit, client.rng.uniform(2, 8))


async def read_own_write(client: Client) -> None:
    await client.commit(put={(key := records.some_key(client)): client.new_id()})
    await client.get(key)


async def go_offline(client: Client) -> None:
    """For about as long as a section keeps its entries."""
    bucket, seconds = client.stage.world.bucket, client.rng.uniform(1, 5)
    client.stage.note_trouble(client.name, seconds)
    running_loop().call_outside(seconds, bucket.heal, bucket.inject("missing", client=client.name))
    await asyncio.sleep(seconds)
    await read_kept(client)


@contextmanager
def lasting_sections() -> Iterator[None]:
    """Few runs are busy enough for the product to keep them."""
    with (
        mock.patch.object(section_keeper, "is_busy", lambda *_: True),
        mock.patch.object(section_keeper.SectionKeeper, "_may_begin", lambda *_: True),
    ):
        yield


ACTIVITIES: dict[str, Activity] = {
    "read kept": read_kept,
    "watch kept": watch_kept,
    "go offline": go_offline,
    "read own write": read_own_write,
}
WEIGHTS = {
    "read kept": 20.0,
    "go offline": 3.0,
    "watch kept": 2.0,
    "sync": 2.0,
    "get": 6.0,
    "read own write": 3.0,
    "add": 3.0,
    "impatient put": 1.0,
    "change of mind": 0.5,
    "scan": 1.0,
    "slow view": 1.0,
    "swap": 1.0,
}
