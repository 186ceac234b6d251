"""The records that a crowd's combiner keeps between rounds are always those at the head that it replaces."""

import asyncio
from contextlib import suppress
from random import Random

import pytest
from support.erasures import SECRET, files_with_secret
from support.upkeep import ON_REQUEST

from bucketlog import Conflict
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.writer.policy import timing
from bucketlog.writer.round.builder import RoundBuilder
from bucketlog.writer.round.read_ahead import ReadAhead
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture(autouse=True)
def kept(monkeypatch):
    """Two writers are a crowd. Gives, for each round that used kept records, those that were stale."""
    monkeypatch.setattr(timing, "_RINGING_CROWD", 2)
    rounds, records = [], RoundBuilder._records

    def checked(builder, view, info):
        if isinstance(state := records(builder, view, info), ReadAhead) and state.entries:
            rounds.append([key for key, entry in state.entries.items() if entry != view.get(key)])
        return state

    monkeypatch.setattr(RoundBuilder, "_records", checked)
    return rounds


async def crowd(world, commits, count=6):
    nodes = [await world.start(f"m{n}") for n in range(count)]

    async def write(node):
        random = Random(node.name)
        for _ in range(commits):
            key = f"k/{random.randrange(8)}"
            change = random.choice(
                [{"put": {key: random.random()}}] * 6
                + [{"delete": [key]}, {"put": {key: "v" * 1500}}, {"put": {key: 0}, "expect": {key: 0}}]
            )
            with suppress(Conflict):
                await node.db.commit(add={"n": 1}, **change)

    return nodes, asyncio.gather(*(node.spawn(write(node)) for node in nodes))


def combiner_among(world, nodes):
    id = HeadBytes(world.bucket.read(names.HEAD)).header.combining.combiner
    [node] = [node for node in nodes if checkout_of(node.db)._committer.writer.machine.id == id]
    return node


async def swaps_go_wrong(world, nodes, kind):
    fault = world.bucket.inject(kind, "PUT", names.HEAD, probability=0.3, seconds=0.3)
    await asyncio.sleep(3)
    world.bucket.heal(fault)


async def another_takes_over(world, nodes):
    (node := combiner_among(world, nodes)).pause()
    await asyncio.sleep(3)
    node.resume()


EVENTS = {
    **{
        kind: lambda world, nodes, kind=kind: swaps_go_wrong(world, nodes, kind)
        for kind in ("internal", "lost_reply", "resent", "late_write")
    },
    "takeover": another_takes_over,
    "prefix delete": lambda world, nodes: nodes[0].db.commit(delete_prefix=["k/"]),
    "large write": lambda world, nodes: nodes[0].db.commit(put={f"k/{n}": n for n in range(2100)}),
    "own large write": lambda world, nodes: combiner_among(world, nodes).db.commit(
        put={f"k/{n}": n for n in range(2100)}
    ),
    "rewind": lambda world, nodes: nodes[0].db.rewind(3),
}


@pytest.mark.parametrize("event", EVENTS)
@virtual
async def test_no_kept_record_is_stale_after(event, kept):
    with World() as world:
        nodes, writing = await crowd(world, 80)
        await asyncio.sleep(2)
        await EVENTS[event](world, nodes)
        before = len(kept)
        await writing
        assert 0 < before < len(kept) and not any(kept)
        assert not (await nodes[0].db.verify()).repaired


@virtual
async def test_a_combiner_reads_its_repaired_copy_and_not_the_damaged_one():
    with World(tuning=ON_REQUEST) as world:
        nodes, writing = await crowd(world, 80)
        await nodes[0].db.commit(put={f"cold/{n}": n for n in range(100)})
        await asyncio.sleep(3)
        checkout = checkout_of((node := combiner_among(world, nodes)).db)
        builder = checkout._committer.writer.rounds.builder
        head, old = await checkout.head(), checkout.local.view()
        builder._records(old, head.combining).entries[b"k/0"] = b'"wrong"', 1
        repaired = type(old)(old.status, type(old.tables)(old.tables.parts, old.tables.runs), old.layers)
        assert builder._records(repaired, head.combining).get(b"k/0") == old.get(b"k/0")
        await writing
        assert not (await node.db.verify()).repaired


@pytest.mark.parametrize("is_deposed", [False, True])
@virtual
async def test_kept_records_hold_no_file_back_from_an_erasure(is_deposed):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("m0")
        await a.db.commit(put={"token": SECRET, **{f"cold/{n}": n for n in range(100)}})
        await a.db.snapshot()
        await a.db.close()
        nodes = [await world.start(f"m{n}") for n in range(6)]

        async def write(node, commits):
            for _ in range(commits):
                await node.db.commit(add={"n": 1})

        writing = {node: node.spawn(write(node, 6000)) for node in nodes}
        await asyncio.sleep(2)
        if is_deposed:
            writing[combiner_among(world, nodes)].cancel()
            await another_takes_over(world, nodes)
        eraser = await world.start("eraser")
        await eraser.db.delete("token")
        await eraser.db.snapshot()
        await eraser.db.gc(keep_history=0)
        if is_deposed:
            for task in writing.values():
                task.cancel()
        await asyncio.sleep(15)
        assert files_with_secret(world.folder) == []
        assert is_deposed or not any(task.done() for task in writing.values())
