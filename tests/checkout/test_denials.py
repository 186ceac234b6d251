"""Credentials that never worked are reported soon. A denial still proves nothing about a write that was sent."""

import asyncio

import pytest

from bucketlog import JoinRefused, OutcomeUnknown, Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World


async def take_lease(db):
    async with db.lease("deploy", wait=None):
        pass


async def fails(error, within_s, call):
    began_at = true_time()
    with pytest.raises(error, match=r"AccessDenied|NoSuchBucket") as raised:
        await call
    assert true_time() - began_at < within_s
    return raised.value


@pytest.mark.parametrize("fault", ["denied", "no_bucket"])
@virtual
async def test_a_bucket_that_denies_everything_is_not_waited_for(fault):
    with World() as world:
        a, b = await world.start("a", follow=False), world.machine("b").new_node()
        world.bucket.inject(fault)
        for call in a.db.sync(), a.db.put("k", 1), a.db.put("k", "x" * 100_000), take_lease(a.db), b.join(), b.init():
            await fails(Unavailable, 5, call)


@pytest.mark.parametrize(("fault", "advice"), [("denied", "AWS credentials"), ("no_bucket", "bucket's name")])
@virtual
async def test_the_advice_tells_a_missing_bucket_from_bad_credentials(fault, advice):
    with World() as world:
        world.bucket.inject(fault)
        assert advice in (await fails(Unavailable, 5, world.machine("a").new_node().init())).advice


@virtual
async def test_a_checkout_that_joined_read_only_sends_no_write_until_it_may():
    with World() as world:
        await world.start("a", follow=False)
        world.bucket.may_write = lambda client, key: False
        b = await world.start("b", follow=False)
        for call in b.db.put("k", 1), b.db.put("k", "x" * 100_000), take_lease(b.db):
            assert "Nothing was written" in str(await fails(Unavailable, 1, call))
        assert world.bucket.count("PUT", "head", "b") == 0
        world.bucket.may_write = None
        await b.db.put("k", 1)
        probes = world.bucket.count("PUT", "probe/")
        await (await world.start("b", follow=False)).db.put("k", 2)
        assert world.bucket.count("PUT", "probe/") == probes


@pytest.mark.parametrize("write", [lambda db: db.put("k", 1), take_lease])
@virtual
async def test_a_denied_write_is_soon_unknown_and_the_next_is_refused(write):
    with World() as world:
        a = await world.start("a", follow=False)
        world.bucket.may_write = lambda client, key: False
        unknown = await fails(OutcomeUnknown, 5, write(a.db))
        await fails(Unavailable, 1, write((await world.start("a", follow=False)).db))
        world.bucket.may_write = None
        assert not await a.db.outcome(unknown.id)


@virtual
async def test_denials_do_not_refuse_a_write_that_can_still_land():
    with World() as world:
        a = await world.start("a", follow=False)
        held = world.bucket.inject("hold", "PUT", "head", count=1)
        denied = world.bucket.inject("denied", "PUT")
        unknown = await fails(OutcomeUnknown, 31, a.db.put("k", 1))
        world.bucket.heal(held, denied)
        assert await a.db.outcome(unknown.id)


@virtual
async def test_credentials_that_have_worked_are_waited_for():
    with World() as world:
        a = await world.start("a", follow=False)
        await a.db.put("k", 1)
        world.bucket.inject("denied")
        asyncio.get_running_loop().call_later(15, world.bucket.heal)
        saved, _ = await asyncio.gather(a.db.put("k", 2), a.db.sync())
        assert saved.commit == 2


@pytest.mark.parametrize("skip", range(2))
@pytest.mark.parametrize("ignored", ["ignore_if_match", "ignore_if_none_match"])
@virtual
async def test_one_denial_does_not_spare_a_server_the_test_of_its_conditions(ignored, skip):
    with World() as world:
        await world.start("a", follow=False)
        world.bucket.inject("denied", "PUT", client="b", skip=skip, count=1)
        world.bucket.inject(ignored, "PUT", client="b")
        with pytest.raises(JoinRefused, match="ignores conditional writes"):
            await world.machine("b").new_node().join()


@pytest.mark.parametrize("failures", [0, 3])
@virtual
async def test_a_server_that_denials_left_untested_is_tested_before_the_first_write(failures):
    with World() as world:
        await world.start("a", follow=False)
        denied = world.bucket.inject("denied", "PUT")
        b = await world.start("b", follow=False)
        world.bucket.heal(denied)
        world.bucket.inject("internal", "PUT", count=failures)
        world.bucket.inject("ignore_if_match", "PUT")
        for call in b.db.put("k", 1), take_lease(b.db):
            with pytest.raises(JoinRefused, match="ignores conditional writes"):
                await call
        assert world.bucket.count("PUT", "head", "b") == 0


@virtual
async def test_a_clone_that_joins_through_another_server_tests_it_too():
    with World() as world:
        clone = (await world.start("a", follow=False)).machine.clone("clone")
        world.bucket.inject("ignore_if_match", "PUT")
        with pytest.raises(JoinRefused, match="ignores conditional writes"):
            await clone.new_node().join()
        with pytest.raises(JoinRefused, match="ignores conditional writes"):
            await (await world.start("clone", follow=False)).db.put("k", 1)


@virtual
async def test_a_member_joins_again_while_the_bucket_takes_no_writes_and_tests_it_before_its_next():
    with World() as world:
        a = await world.start("a", follow=False)
        failing, began_at = world.bucket.inject("internal", "PUT"), true_time()
        await a.machine.new_node().join()
        assert true_time() - began_at < 5
        with pytest.raises(Unavailable):
            await world.machine("new").new_node().join()
        world.bucket.heal(failing)
        world.bucket.inject("ignore_if_match", "PUT")
        with pytest.raises(JoinRefused, match="ignores conditional writes"):
            await a.db.put("k", 1)
