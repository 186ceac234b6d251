"""Neighbours and faults that must cost other writers little. Each runs until it is cancelled."""

import asyncio
import itertools
from collections import Counter
from collections.abc import Callable, Coroutine
from contextlib import suppress
from random import Random
from typing import Any, Final

from msgspec.structs import replace

from bucketlog.errors import OutcomeUnknown, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.proposals import Post, Proposal, Request, new_id
from bucketlog.protocol.records import SYSTEM, Writes
from bucketlog_lab.simulation.world import Node, World

Nuisance = Callable[[World, Random], Coroutine[Any, Any, None]]

BIG_RECORD_BYTES: Final = 20_000  # a run scales the budgets down to suit

_DEAFNESS = "slow_down", "hang", "denied", "internal", "html_200"
_MALFORMED = (
    Request(patches=[(b"odd", b"{")]),
    Request(patches=[(b"odd", b"")]),
    Request(adds=[(b"odd", b"[" * 5000)]),
    Request(Writes([SYSTEM + b"right-of-way/odd"], [b"1"])),
    Request(attachment="lineages/00/attachments/999999999999999-00"),
)


async def costly_writes(world: World, random: Random) -> None:
    """Hundreds at once of small requests with big results, from one process or several."""

    async def flood(node: Node) -> None:
        await node.db.put(big := f"big/{node.name}", {"text": "x" * BIG_RECORD_BYTES})
        while True:
            with suppress(Unavailable, OutcomeUnknown):
                await asyncio.gather(*(node.db.commit(patch={big: {"n": n}}) for n in range(300)))
            await asyncio.sleep(2)

    nodes = [await world.start(f"costly{number}", timeout=120) for number in range(random.choice((1, 1, 4)))]
    await asyncio.gather(*(node.spawn(flood(node)) for node in nodes))


async def malformed_posts(world: World, random: Random) -> None:
    await _start_busy_writers(world, 3)
    while True:
        await asyncio.sleep(random.uniform(0, 2))
        at = HeadBytes(world.bucket.objects[names.HEAD].body).header.position
        id, request = new_id(at.round, 512, random), random.choice(_MALFORMED)
        request = replace(request, lineage=at.lineage)
        post = Post(b"stranger", world.bucket.time() + 60, [Proposal(id, at.round, at.chain, "", request)])
        world.bucket.write(names.new_post(at.round + 2, id, 1, random), post.encode(at))


async def deaf_combiner(world: World, random: Random) -> None:
    """Whoever has been making the rounds can go on doing so, but cannot read the inbox."""
    await _start_busy_writers(world, random.choice((1, 3, 6)))
    while True:
        await asyncio.sleep(2)
        swaps = [sent.client for sent in world.bucket.requests if (sent.method, sent.key) == ("PUT", names.HEAD)]
        [(client, _)] = Counter(swaps[-10:]).most_common(1)
        kind, method = random.choice(_DEAFNESS), random.choice(("GET", "GET,LIST"))
        fault = world.bucket.inject(kind, method, names.INBOX, client=client)
        await asyncio.sleep(15)
        world.bucket.heal(fault)


async def deaf_busy_writer(world: World, random: Random) -> None:
    """One near writer never rests, and can never read the inbox."""
    await _start_busy_writers(world, 1)
    [node] = world.machines["busy0"].nodes
    world.bucket.inject(random.choice(_DEAFNESS), "GET,LIST", names.INBOX, client=node.name)


async def date_going_back(world: World, random: Random) -> None:
    await _start_busy_writers(world, 3)
    await asyncio.sleep(random.uniform(1, 4))
    world.bucket.clock_error_s -= random.choice((90, 3600, 30 * 86400))


async def _start_busy_writers(world: World, count: int) -> None:
    async def write(node: Node) -> None:
        for n in itertools.count():
            await node.db.put(node.name, n)

    for number in range(count):
        node = await world.start(f"busy{number}", timeout=120)
        node.spawn(write(node))


NUISANCES: Final[dict[str, Nuisance]] = {
    nuisance.__name__.replace("_", " "): nuisance
    for nuisance in (costly_writes, malformed_posts, deaf_combiner, date_going_back)
}
