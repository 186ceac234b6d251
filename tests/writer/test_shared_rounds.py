"""Large commits are posted with their findings, and share rounds with one another and with small ones."""

import asyncio

import pytest
from msgspec.structs import replace
from writer.timed_writers import keep_writing, s3_world, start, timed

from bucketlog.protocol.forejudge import Findings
from bucketlog.protocol.head import HeadBytes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual

PROMISED_S = 2 * (3 + 12 * 0.25)  # for a large commit from far away


def heads_of(world):
    """Gives the list to which each later head is added."""
    heads = []
    world.bucket.on_write = lambda key, body: key == "head" and heads.append(HeadBytes(body).whole())
    return heads


async def beside_a_combiner(world, key=None):
    waits = [keep_writing(await start(world, f"near{n}"), 0.1, key) for n in range(3)]
    await asyncio.sleep(5)
    return waits


@pytest.mark.parametrize("keys", ["{name}/{n}", "same/{n}"])
def test_each_of_sixteen_far_writers_of_large_commits_gets_through(keys):
    runs = sorted(sixteen_far_writers(keys, seed) for seed in range(6))
    assert all(longest_s < 8 for longest_s, _ in runs[:5]) and runs[-1][0] < PROMISED_S
    assert all(most_in_a_round > 1 for _, most_in_a_round in runs)


@virtual
async def sixteen_far_writers(keys, seed):
    async def write(node):
        return await timed(node.db.commit(put={keys.format(name=node.name, n=n): n for n in range(2500)}))

    with s3_world(seed=seed) as world:
        nodes = [await start(world, f"far{n}", 0.2) for n in range(16)]
        heads = heads_of(world)
        longest_s = max(await asyncio.gather(*(node.spawn(write(node)) for node in nodes)))
        await nodes[0].db.verify()
        return longest_s, max(len(head.frames[-1].attachment_keys()) for head in heads)


@pytest.mark.parametrize("attachment_bytes", [100, 64 << 10], ids=["findings uploaded", "findings posted"])
@virtual
async def test_a_large_commit_whose_keys_others_keep_changing_needs_no_turn(attachment_bytes):
    with s3_world(Tuning(large_keys=20, attachment_bytes=attachment_bytes)) as world:
        far = await start(world, "far", 0.2)
        keys = [f"k/{n}" for n in range(300)]
        await beside_a_combiner(world, lambda _: world.bucket.random.choice(keys))
        heads = heads_of(world)
        for _ in range(5):
            await far.run(far.db.commit(put=dict.fromkeys(keys[:200], 0), add=dict.fromkeys(keys[200:], 1)))
        assert not any(head.combining.guest for head in heads)
        await far.db.verify()


@pytest.mark.parametrize("trouble", ["too many keys", "too much has changed", "findings that do not fit"])
@virtual
async def test_a_commit_that_the_combiner_cannot_finish_gets_a_turn(trouble, monkeypatch):
    tuning = Tuning(large_keys=20, round_reads=100, shared_keys=299 if trouble == "too many keys" else 1000)
    with s3_world(tuning) as world:
        far, rival = await start(world, "far", 0.2), await start(world, "rival")
        await beside_a_combiner(world)
        if trouble == "findings that do not fit":
            monkeypatch.setattr(Findings, "encode", lambda it, real=Findings.encode: real(replace(it, replaced=b"")))
        upload = world.bucket.inject("hold", "PUT", client="far", count=1, when=lambda key: "/attachments/" in key)
        writing = far.spawn(far.db.commit(put={f"k/{n}": "far" for n in range(300)}))
        await upload.reached()
        if trouble == "too much has changed":
            await rival.run(rival.db.commit(put={f"k/{n}": "rival" for n in range(300)}))
        heads = heads_of(world)
        upload.release()
        saved = await writing
        assert any(head.combining.guest for head in heads)
        assert {(each.value, each.version) async for each in far.db.scan("k/")} == {("far", saved.commit)}
        await far.db.verify()


@virtual
async def test_a_far_large_commit_gets_through_beside_near_commands_that_never_stay_to_fetch_it():
    async def run_commands(machine):
        while True:
            node = await world.start(machine, follow=False)
            await node.run(node.db.put(machine, 1))
            await node.run(node.db.close())

    with s3_world(Tuning(large_keys=20)) as world:
        far = await start(world, "far", 0.2, follow=False)
        commands = [asyncio.create_task(run_commands(f"near{n}")) for n in range(2)]
        for _ in range(10):
            await asyncio.sleep(3)
            assert await timed(far.db.commit(put={f"k/{n}": n for n in range(300)})) < 6
        for task in commands:
            task.cancel()
