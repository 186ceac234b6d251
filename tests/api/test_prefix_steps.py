"""A prefix that one commit cannot hold is deleted in several."""

import asyncio

import pytest
from support.noted import noted_on

from bucketlog import Unfinished
from bucketlog.protocol import documents
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

KEYS = 20_000


async def filled(world):
    node = await world.start("node")
    await node.run(node.db.commit(put={f"r/{n:05}": n for n in range(KEYS)} | {"r": 0, "s": 0}))
    await node.run(node.db.snapshot())
    return node


async def keys_of(node):
    return list((await node.db.scan()).keys())


@pytest.mark.parametrize(("limit", "most"), [("MAX_COMMIT_RECORDS", KEYS - 1), ("MAX_COMMIT_BYTES", 7 * KEYS - 1)])
@virtual
async def test_each_step_is_reported(monkeypatch, limit, most):
    with World() as world:
        node, steps = await filled(world), []
        monkeypatch.setattr(documents, limit, most)
        saved = await node.run(node.db.delete_prefix("r/", on_step=steps.append))
        assert saved.deleted == KEYS and await node.run(keys_of(node)) == ["r", "s"]
        counts = [step.deleted for step in steps]
        assert len(counts) > 1 and counts == sorted(set(counts)) and counts[-1] < KEYS


@virtual
async def test_what_fits_takes_one_commit(monkeypatch):
    with World() as world:
        node, steps = await filled(world), []
        monkeypatch.setattr(documents, "MAX_COMMIT_RECORDS", KEYS)
        assert (await node.run(node.db.delete_prefix("r/", on_step=steps.append))).deleted == KEYS
        assert steps == []


@virtual
async def test_a_prefix_that_has_outgrown_one_commit_since_the_last_read_takes_steps(monkeypatch):
    with World() as world:
        stale, steps = await world.start("stale", follow=False), []
        await filled(world)
        monkeypatch.setattr(documents, "MAX_COMMIT_RECORDS", KEYS - 1)
        saved = await stale.run(stale.db.delete_prefix("r/", on_step=steps.append))
        assert saved.deleted == KEYS and steps and await stale.run(keys_of(stale)) == ["r", "s"]


@virtual
async def test_an_outage_between_steps_says_how_far_it_got(monkeypatch):
    with World() as world:
        node = await filled(world)
        monkeypatch.setattr(documents, "MAX_COMMIT_RECORDS", KEYS - 1)
        with pytest.raises(Unfinished) as stopped:
            await node.run(node.db.delete_prefix("r/", on_step=lambda _: world.bucket.inject("internal")))
        world.bucket.heal()
        rest = (await node.run(node.db.delete_prefix("r/"))).deleted
        assert f"It deleted {KEYS - rest:,} records" in str(stopped.value)


@virtual
async def test_an_unknown_step_is_not_taken_for_the_whole_delete(monkeypatch):
    with World() as world:
        node = await filled(world)
        monkeypatch.setattr(documents, "MAX_COMMIT_RECORDS", KEYS - 1)
        world.bucket.inject("lost_reply", "PUT", "head", count=1)
        world.bucket.on_write = lambda key, _: key == "head" and world.bucket.inject("outage")
        with pytest.raises(Unfinished, match="Run it again"):
            await node.run(node.db.delete_prefix("r/"))


@virtual
async def test_a_rewind_stops_the_steps(monkeypatch):
    with World() as world:
        node, other = await filled(world), await world.start("other")
        before, rewinding = other.db.position.commit, []
        monkeypatch.setattr(documents, "MAX_COMMIT_RECORDS", KEYS - 1)

        def rewind_once(_):
            if not rewinding:
                rewinding.append(world.bucket.inject("hold", "GET", "head", client=node.name))
                rewinding.append(other.spawn(other.db.rewind(before)))
                rewinding[1].add_done_callback(lambda _: world.bucket.heal())

        with pytest.raises(Unfinished, match="rewound"):
            await node.run(node.db.delete_prefix("r/", on_step=rewind_once))
        assert len(await node.run(keys_of(node))) == KEYS + 2


@virtual
async def test_a_delete_that_is_cancelled_between_steps_names_those_that_are_saved(monkeypatch):
    with World() as world:
        node = await filled(world)
        monkeypatch.setattr(documents, "MAX_COMMIT_RECORDS", KEYS - 1)
        before = node.db.position.commit

        async def delete():
            with pytest.raises(asyncio.CancelledError) as cancelled:
                await node.db.delete_prefix("r/", on_step=lambda _: asyncio.current_task().cancel())
            return noted_on(cancelled.value)

        [id] = await node.run(delete())
        assert (await node.run(node.db.outcome(id))).commit == before + 1
