"""Whatever befalls the mirror or the store, the mirror gives no wrong answer. Time here is virtual."""

import asyncio
from contextlib import suppress

import pytest
from support.mirror_world import KEY, fleet, founder, polls_per_s, visible_s, watcher

from bucketlog import Diverged, InvalidInput, JoinRefused, LeaseLost, Unavailable, Unfinished, aio
from bucketlog.api.database import checkout_of
from bucketlog.protocol.head import HeadBytes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS, EXPRESS_URL
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

ELSEWHERE = "s3://virtual/elsewhere"


def commit_in(mirror):
    return HeadBytes(body).header.position.commit if (body := mirror.read(KEY)) else None


async def keep_writing(db):
    while True:
        await db.commit(add={"count": 1})
        await asyncio.sleep(0.2)


@pytest.mark.parametrize("max_staleness", [0, 0.5, 2])
@virtual
async def test_a_mirror_that_stands_still_confirms_nothing(max_staleness):
    with World() as world:
        owner, _ = await founder(world, follow=False)
        world.machine("b").beside(world.machine("a"))
        readers = [await watcher(world, name, checks=False, max_staleness=max_staleness) for name in "abc"]
        await asyncio.sleep(0.5)
        world.bucket.inject("outage", "PUT", EXPRESS)
        await owner.run(owner.db.put("key", 1))
        await asyncio.sleep(max_staleness)
        records = await asyncio.gather(*(reader.spawn(reader.db.get("key")) for reader in readers))
        assert [record.value for record in records] == [1, 1, 1]


@virtual
async def test_a_mirror_that_replays_its_versions_in_order_gains_only_seconds():
    with World() as world:
        owner, mirror = await founder(world, follow=False)
        reader = await watcher(world, "reader", checks=False, max_staleness=2)
        await asyncio.sleep(0.5)
        replayed, versions = world.bucket.place(f"{EXPRESS_URL}-replayed"), []
        checkout_of(reader.db)._log.mirror.current().client.bucket = replayed.client("reader")
        for count in range(150):
            versions.append(mirror.objects[KEY])
            replayed.objects[KEY] = versions[count // 4]
            await owner.run(owner.db.put("time", true_time()))
            await asyncio.sleep(0.1)
        assert true_time() - (await reader.run(reader.db.get("time"))).value < 2 + 5


@virtual
async def test_a_lease_rests_on_head_alone():
    with World() as world:
        owner, _ = await founder(world)
        owner.spawn(keep_writing(owner.db))
        holder = await watcher(world, "holder", checks=False)

        async def hold():
            async with holder.db.lease("lock", ttl=5) as lease:
                await asyncio.sleep(20)
                lease.check()
                world.bucket.inject("outage", "GET", "head", client="holder")
                await asyncio.sleep(11)
                with pytest.raises(LeaseLost):
                    lease.check()
                world.bucket.heal()
                checked.append(True)

        checked = []
        with suppress(LeaseLost):
            await holder.run(hold())
        assert checked


@pytest.mark.parametrize("is_like_minio", [False, True])
@virtual
async def test_only_its_maker_on_amazon_copies_a_round_before_it_has_its_spare(is_like_minio):
    with World() as world:
        world.bucket.is_like_minio = is_like_minio
        owner, mirror = await founder(world)
        before = await owner.run(owner.db.put("earlier", 1))
        await fleet(world, 5)
        held = world.bucket.inject("hold", "PUT", "lineages/")
        cut_off = world.bucket.inject("outage", "PUT", EXPRESS, client=owner.name, probability=not is_like_minio)
        writing = owner.spawn(owner.db.put("key", 1))
        await asyncio.sleep(6)
        assert commit_in(mirror) == before.commit
        world.bucket.heal(held, cut_off)
        saved = await writing
        await asyncio.sleep(0.1 if is_like_minio else 2)
        assert commit_in(mirror) == saved.commit


@virtual
async def test_a_mirror_that_is_ahead_of_a_head_put_back_gives_no_round():
    with World() as world:
        owner, mirror = await founder(world, follow=False)
        kept, backup = await owner.run(owner.db.put("key", "kept")), dict(world.bucket.objects)
        for _ in range(5):
            await owner.run(owner.db.put("key", "lost"))
        await owner.run(owner.db.close())
        world.bucket.objects = backup
        [reader] = await fleet(world, 1)
        assert (await reader.run(reader.db.get("key"))).value == "kept"
        assert commit_in(mirror) == kept.commit


@virtual
async def test_a_follower_of_the_mirror_learns_that_head_was_put_back():
    with World() as world:
        owner, _ = await founder(world, follow=False)
        reader, backup = await watcher(world, "reader", checks=False), dict(world.bucket.objects)
        await asyncio.sleep(0.5)
        await visible_s(owner, [reader])
        world.bucket.objects = backup
        await asyncio.sleep(3.5)
        with pytest.raises(Diverged):
            await reader.run(reader.db.get("key"))


async def rewind(world, owner):
    await owner.db.rewind(owner.db.position.commit - 1)


async def move(world, owner):
    await owner.db.move(ELSEWHERE)


async def recover(world, owner):
    del world.bucket.objects["head"]
    await aio.recover(owner.machine.path, environment=owner.env, bucket=owner.bucket)


@pytest.mark.parametrize("change", [rewind, move, recover])
@virtual
async def test_the_mirror_goes_on_under_a_new_token(change):
    with World() as world:
        owner, mirror = await founder(world, follow=False)
        readers = await fleet(world, 3)
        await visible_s(owner, readers)
        old = mirror.objects[KEY]
        await owner.run(change(world, owner))
        assert await visible_s(owner, readers) < 3
        await asyncio.sleep(5)
        assert HeadBytes(mirror.read(KEY)).header.mirror.token != HeadBytes(old.body).header.mirror.token
        assert (await polls_per_s(world, 3))[0] < 4
        assert await visible_s(owner, readers) < 0.2


async def checkout_at(world, url, name):
    node = world.machine(name).new_node()
    node.bucket = world.bucket.place(url).client(name)
    await node.run(node.join())
    return node


@pytest.mark.parametrize("is_backup", [True, False])
@virtual
async def test_a_backup_or_a_copy_leaves_the_originals_mirror_alone(is_backup):
    with World() as world:
        owner, _ = await founder(world)
        await owner.run(owner.db.put("count", 0))
        if is_backup:
            await owner.run(owner.db.backup(ELSEWHERE))
        else:
            world.bucket.place(ELSEWHERE).objects = dict(world.bucket.objects)
        owner.spawn(keep_writing(owner.db))
        reader = await checkout_at(world, ELSEWHERE, "reader")
        await reader.run(reader.open())
        await asyncio.sleep(5)
        assert (await reader.run(reader.db.get("count"))).value == 0
        assert (await reader.run(reader.db.status())).mirror is None
        assert world.bucket.count(prefix=EXPRESS, client="reader") == 0


@virtual
async def test_a_rehearsed_recovery_leaves_the_originals_mirror_alone():
    with World() as world:
        owner, _ = await founder(world)
        await owner.run(owner.db.backup(ELSEWHERE))
        drill = await checkout_at(world, ELSEWHERE, "drill")
        where = {"environment": drill.env, "bucket": drill.bucket}
        await drill.run(aio.recover(drill.machine.path, to=f"{ELSEWHERE}-drill", force=True, rehearsal=True, **where))
        drill.bucket = world.bucket.place(f"{ELSEWHERE}-drill").client("drill")
        await drill.run(drill.open())
        await drill.run(drill.db.put("key", 1))
        await drill.run(drill.db.gc(keep_history=0))
        await asyncio.sleep(3)
        assert (await drill.run(drill.db.status())).mirror is None
        assert world.bucket.count(prefix=EXPRESS, client="drill") == 0


async def delete_a_secret(db):
    await db.put("secret", "hunter2")
    deleted = await db.delete("secret")
    await db.snapshot()
    return deleted


def holds_commit(mirror, commit):
    if not (body := mirror.read(KEY)):
        return False
    header = HeadBytes(body).header
    end = header.frames_at + header.frames_bytes + len(header.trailer())
    return any(frame.commit <= commit for frame in HeadBytes(body[:end]).whole().frames)


@pytest.mark.parametrize("is_removed", [False, True])
@virtual
async def test_an_erasure_cannot_finish_until_it_reaches_the_mirror(is_removed):
    with World() as world:
        owner, mirror = await founder(world, timeout=5)
        deleted = await owner.run(delete_a_secret(owner.db))
        lost = world.bucket.inject("outage", prefix=EXPRESS)
        if is_removed:
            await owner.run(owner.db.remove_mirror())
        with pytest.raises(Unfinished, match=r"mirror .* may still hold"):
            await owner.run(owner.db.gc(keep_history=0))
        assert holds_commit(mirror, deleted.commit - 1)
        world.bucket.heal(lost)
        await owner.run(owner.db.gc(keep_history=0))
        assert not holds_commit(mirror, deleted.commit - 1)


@virtual
async def test_a_mirror_that_is_gone_for_good_can_be_forgotten():
    with World() as world:
        owner, _ = await founder(world, timeout=5)
        deleted = await owner.run(delete_a_secret(owner.db))
        world.bucket.inject("no_bucket", prefix=EXPRESS)
        await owner.run(owner.db.remove_mirror(force=True))
        assert (await owner.run(owner.db.gc(keep_history=0))).oldest_commit >= deleted.commit


@pytest.mark.parametrize("is_wiped", [False, True])
@virtual
async def test_no_late_copy_brings_erased_commits_back(is_wiped):
    with World() as world:
        owner, mirror = await founder(world, follow=False)
        [other] = await fleet(world, 1)
        late = world.bucket.inject("hold", "PUT", EXPRESS, client="m0")
        deleted = await other.run(delete_a_secret(other.db))
        if is_wiped:
            mirror.objects.clear()
        await asyncio.sleep(15)
        other.crash()
        world.bucket.inject("outage", "PUT", EXPRESS, client="founder")
        await owner.run(owner.db.gc(keep_history=0))
        assert late.held
        world.bucket.heal(late)
        assert not holds_commit(mirror, deleted.commit - 1)


@virtual
async def test_only_a_directory_bucket_that_answers_can_be_set():
    with World() as world:
        db = (await world.start("owner", timeout=2)).db
        for url, copies in ("s3://virtual/plain", 1), ("nonsense", 1), (None, 1), (EXPRESS_URL, 0), (EXPRESS_URL, 17):
            with pytest.raises(InvalidInput):
                await db.set_mirror(url, copies=copies)
        world.bucket.inject("no_bucket", prefix=EXPRESS)
        with pytest.raises(Unavailable, match="s3express:CreateSession") as raised:
            await db.set_mirror(EXPRESS_URL)
        assert "doctor" not in str(raised.value)  # which refuses a directory bucket's URL
        assert ((status := await db.status()).commit, status.mirror) == (0, None)


@virtual
async def test_a_wipe_does_not_pass_for_a_server_that_ignores_conditions():
    with World() as world:
        owner, mirror = await founder(world, follow=False)
        for delay_ms in range(10, 100, 3):
            asyncio.get_running_loop().call_later(delay_ms / 1000, mirror.objects.clear)
            with suppress(Unavailable):  # if it could not read back what it wrote
                await owner.run(owner.db.set_mirror(EXPRESS_URL))
        world.bucket.inject("ignore_if_match", prefix=EXPRESS)
        with pytest.raises(JoinRefused):
            await owner.run(owner.db.set_mirror(EXPRESS_URL))
