"""In a large crowd a machine's writers share a post, and none of them can hold up another. Time here is virtual."""

import asyncio
import os
import select

import pytest
from support.crowds import front, note_objects, one_machines_crowd, s3_world, the_combiner, total, write

from bucketlog import Unavailable
from bucketlog.errors import Corrupt, OutcomeUnknown
from bucketlog.protocol import names
from bucketlog.protocol.proposals import Proposal, decode_posts
from bucketlog.writer.inbox.outbox import Outbox
from bucketlog.writer.policy import timing
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import running_loop


@pytest.fixture(autouse=True)
def small_crowds(monkeypatch):
    monkeypatch.setattr(timing, "_RINGING_CROWD", 4)
    monkeypatch.setattr(timing, "_CARRYING_CROWD", 4)


@virtual
async def test_a_carrier_knows_for_how_many_neighbours_it_looks(monkeypatch):
    counts = []
    monkeypatch.setattr(timing, "carriers_haste", lambda carried: counts.append(carried) or 1.0)
    with s3_world() as world:
        nodes = await one_machines_crowd(world)
        objects = note_objects(world)
        await asyncio.gather(*(node.spawn(write(node.db, 30)) for node in nodes))
        assert max(counts) > 0 and set(counts) <= {0, *(len(posts) - 1 for posts in objects)}


@pytest.mark.parametrize("fault", ["pause", "crash", "hang"])
@virtual
async def test_a_carrier_that_fails_costs_its_neighbours_about_a_second(fault, monkeypatch):
    with s3_world() as world:
        nodes = await one_machines_crowd(world)
        writing = {node: node.spawn(write(node.db, 30)) for node in nodes}
        await asyncio.sleep(3)
        carriers, struck, open_outbox, leave = [], [], Outbox.open, Outbox.leave

        def leave_and_strike(outbox, post):
            if (is_left := leave(outbox, post)) and carriers and not struck:
                struck.append(node := carriers[-1])
                world.bucket.inject("hang", "PUT", client=node.name) if fault == "hang" else getattr(node, fault)()
            return is_left

        monkeypatch.setattr(Outbox, "open", lambda it: carriers.append(running_loop().current) or open_outbox(it))
        monkeypatch.setattr(Outbox, "leave", leave_and_strike)
        await asyncio.sleep(1)
        assert struck
        assert 0.5 < max(await asyncio.gather(*(writing[node] for node in nodes if node not in struck))) < 1.5


@virtual
async def test_a_fenced_write_is_sent_only_by_its_own_process():
    with s3_world() as world:
        holder, *others = await one_machines_crowd(world)
        objects = note_objects(world)

        async def write_fenced():
            await the_combiner(others)  # or it might take the role, and post nothing
            async with holder.db.lease("work") as lease:
                await write(lease, 15)

        await asyncio.gather(holder.spawn(write_fenced()), *(node.spawn(write(node.db, 25)) for node in others))

        def is_fenced(post):
            """The release names its grant too, but has no deadline to be checked as it leaves."""
            requests = [entry.request for entry in post.entries if isinstance(entry, Proposal) and entry.request]
            return any(request.fences and request.adds for request in requests)

        fenced = [posts for posts in objects if any(map(is_fenced, posts))]
        assert len(fenced) >= 10 and set(map(len, fenced)) == {1} and max(map(len, objects)) > 1


@virtual
async def test_a_process_that_may_not_write_cannot_do_so_through_a_neighbour():
    with s3_world() as world:
        *others, denied = await one_machines_crowd(world)
        world.bucket.inject("denied", "PUT", client=denied.name)
        writing = asyncio.gather(*(node.spawn(write(node.db, 40)) for node in others))
        while not writing.done():
            with pytest.raises((Unavailable, OutcomeUnknown)):
                await denied.run(denied.db.commit(add={"n": 1000}))
        assert await total(world) == 360


def test_an_outbox_takes_only_whole_posts_and_only_while_it_is_open(tmp_path):
    carrier, neighbour = Outbox(str(tmp_path / "outbox")), Outbox(str(tmp_path / "outbox"))
    assert not neighbour.leave(b"early") and carrier.open() and not neighbour.leave(bytes(select.PIPE_BUF + 1))
    left = [post for _ in range(1000) if neighbour.leave(post := os.urandom(500))]
    assert 0 < len(left) < 1000 and carrier.collect() == b"".join(left)
    assert not neighbour.leave(b"late")
    assert carrier.open() and carrier.collect() == b""


def test_a_file_in_the_outboxs_place_is_given_no_post(tmp_path):
    (path := tmp_path / "outbox").write_bytes(b"junk")
    assert not Outbox(str(path)).leave(b"secret") and not Outbox(str(path)).open()
    assert not path.exists() or path.read_bytes() == b"junk"


@virtual
async def test_an_object_with_a_damaged_post_gives_none():
    with s3_world() as world:
        nodes, bodies = await one_machines_crowd(world), []
        world.bucket.on_write = lambda key, body: key.startswith(names.INBOX) and bodies.append(body)
        await asyncio.gather(*(node.spawn(write(node.db, 8)) for node in nodes))
        body, store_id = max(bodies, key=len), front(world).position.store_id
        assert len(decode_posts(store_id, body)) > 1
        for damaged in b"", body[:-1], body + b"x", body[:-20] + b"x" + body[-19:]:
            with pytest.raises(Corrupt):
                decode_posts(store_id, damaged)
