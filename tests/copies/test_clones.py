"""A clone of the server's disk has the anchor's date, as the same server has under another name."""

import pytest
from lease_stage import take
from places import FAR, HOME, NEW, contents, recover_to, start_at
from upkeep_helpers import head_of

from bucketlog import NotLive
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.request_faults import Fault
from bucketlog_lab.simulation.world import World


async def with_second_endpoint(world, objects):
    """`b` has used the first endpoint."""
    a, b = await world.start("a"), await world.start("b")
    await a.run(a.db.put("k", 0))
    await b.run(b.db.sync())
    await b.run(b.db.close())
    world.bucket.place(HOME, FAR).objects = objects(world.bucket.objects)
    return a


def cut_off_first_endpoint(world):
    world.bucket.fault_for = lambda *_: Fault("hang")


@pytest.mark.parametrize("joins_again", [False, True])
@virtual
async def test_a_clone_of_the_server_grants_no_lease_that_is_held_at_the_original(joins_again):
    with World() as world:
        a = await with_second_endpoint(world, dict)
        lease, before = await take(a), contents(world.bucket.place(HOME, FAR))
        for _ in range(2):
            b = await start_at(world, "b", HOME, FAR)
            if joins_again:
                await b.run(b.join())
            for refused in take(b), b.run(b.db.put("k", 1)):
                with pytest.raises(NotLive, match="is a clone"):
                    await refused
            await b.run(b.db.close())
        assert not lease.is_lost and contents(world.bucket.place(HOME, FAR)) == before
        b = await start_at(world, "b", HOME)
        await b.run(b.db.put("back at the original", 1))


@virtual
async def test_a_known_clone_takes_writes_only_once_its_advice_is_followed():
    with World() as world:
        await with_second_endpoint(world, dict)
        for _ in range(2):
            b = await start_at(world, "b", HOME, FAR)
            with pytest.raises(NotLive, match=r"remove .*/\.bucketlog/home"):
                await b.run(b.db.put("k", 1))
            cut_off_first_endpoint(world)
        (b.machine.path / ".bucketlog" / "home").unlink()
        await b.run(b.db.put("k", 1))


@pytest.mark.parametrize("first", ["answers", "is gone", "misses the object once"])
@virtual
async def test_another_name_for_the_server_takes_writes(first):
    with World() as world:
        a = await with_second_endpoint(world, lambda objects: objects)
        await a.run(a.db.close())
        if first == "is gone":
            cut_off_first_endpoint(world)
        elif first != "answers":
            world.bucket.inject("false_end", "LIST", "probe/", count=1)
        for limit_s in 4, 1:  # only the first process asks
            b, began_at = await start_at(world, "b", HOME, FAR), true_time()
            await b.run(b.db.put("k", 1))
            assert true_time() - began_at < limit_s
            await b.run(b.db.close())


@pytest.mark.parametrize("is_like_minio", [False, True])
@virtual
async def test_keys_that_only_read_learn_an_outcome_under_another_name_for_the_server(is_like_minio):
    with World() as world:
        world.bucket.is_like_minio = is_like_minio
        a = await with_second_endpoint(world, lambda objects: objects)
        await a.run(a.db.put("k", 2))
        id = head_of(world).frames[-1].ids()[-1].hex()
        world.bucket.inject("denied", "PUT")
        b = await start_at(world, "b", HOME, FAR)
        assert (await b.run(b.db.outcome(id))).saved


@virtual
async def test_a_clone_is_not_moved():
    with World() as world:
        await with_second_endpoint(world, dict)
        b = await start_at(world, "b", HOME, FAR)
        with pytest.raises(NotLive, match="is a clone"):
            await b.run(b.db.move(NEW))
        assert not contents(world.bucket.place(NEW, FAR))


async def ahead_of_second_endpoint(world, objects):
    await with_second_endpoint(world, objects)
    b = await start_at(world, "b", HOME)
    await b.run(b.db.put("later", 1))
    await b.run(b.db.close())
    return await start_at(world, "b", HOME, FAR, follow=False)


@pytest.mark.parametrize("to", [None, HOME, NEW])
@pytest.mark.parametrize("is_head_lost", [False, True])
@virtual
async def test_a_clone_is_recovered_only_by_force(to, is_head_lost):
    with World() as world:
        b, clone = await ahead_of_second_endpoint(world, dict), world.bucket.place(HOME, FAR)
        if is_head_lost:
            clone.delete("head")
        before = contents(clone)
        with pytest.raises(NotLive, match=r"is a clone.*--force"):
            await recover_to(b, to)
        assert contents(clone) == before
        await recover_to(b, to or HOME, force=True)
        assert (await (await start_at(world, "c", to or HOME, FAR)).db.get("later")).exists


@pytest.mark.parametrize("second", ["another name", "a clone of a server that is gone"])
@virtual
async def test_a_store_is_recovered_at_an_endpoint_that_is_not_shown_to_be_a_clone(second):
    with World() as world:
        b = await ahead_of_second_endpoint(world, (lambda objects: objects) if second == "another name" else dict)
        world.bucket.place(HOME, FAR).delete("head")
        if second != "another name":
            cut_off_first_endpoint(world)
        await recover_to(b, None)
        await b.run(b.db.put("k", 1))
