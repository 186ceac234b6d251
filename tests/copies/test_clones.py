"""A clone of the server's disk answers as the same server does under another name."""

from collections import ChainMap
from contextlib import nullcontext

import pytest
from msgspec import json
from support.lease_stage import take
from support.places import FAR, HOME, NEW, contents, recover_to, start_at
from support.upkeep import head_of

from bucketlog import Conflict, JoinRefused, NotLive, Unavailable
from bucketlog.protocol.places import forward_in
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.request_faults import Fault
from bucketlog_lab.simulation.world import World

UNLISTED = "is not among the store's endpoints"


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
                with pytest.raises(NotLive, match=UNLISTED):
                    await refused
            await b.run(b.db.close())
        assert not lease.is_lost and contents(world.bucket.place(HOME, FAR)) == before
        b = await start_at(world, "b", HOME)
        await b.run(b.db.put("back at the original", 1))


@virtual
async def test_a_checkout_that_knows_only_a_clone_of_the_server_gets_no_lease_there():
    with World() as world:
        await take(await with_second_endpoint(world, dict))
        b = await start_at(world, "new", HOME, FAR)
        with pytest.raises(NotLive, match=UNLISTED):
            await take(b)
        assert (await b.run(b.db.status())).copy_of == HOME


@virtual
async def test_a_clone_takes_no_write_while_the_original_is_silent_or_the_checkouts_note_is_gone():
    with World() as world:
        await with_second_endpoint(world, dict)
        cut_off_first_endpoint(world)
        for _ in range(2):
            b = await start_at(world, "b", HOME, FAR)
            with pytest.raises(NotLive, match=UNLISTED):
                await b.run(b.db.put("k", 1))
            (b.machine.path / ".bucketlog" / "home").unlink()


@virtual
async def test_a_mirror_that_keeps_up_with_the_original_takes_no_write():
    with World() as world:
        await with_second_endpoint(world, lambda objects: ChainMap({}, objects))
        b = await start_at(world, "b", HOME, FAR)
        with pytest.raises(NotLive, match=UNLISTED):
            await b.run(b.db.put("k", 1))


@virtual
async def test_an_earlier_releases_approval_of_a_clone_does_not_count():
    with World() as world:
        await with_second_endpoint(world, dict)
        note = {"url": HOME, "endpoint": FAR, "is_home": True, "home": head_of(world).index.home}
        (world.machine("b").path / ".bucketlog" / "home").write_bytes(json.encode(note))
        b = await start_at(world, "b", HOME, FAR)
        with pytest.raises(NotLive, match=UNLISTED):
            await b.run(b.db.put("k", 1))


@pytest.mark.parametrize("first", ["answers", "misses the object once"])
@virtual
async def test_another_name_for_the_server_takes_writes(first):
    with World() as world:
        a = await with_second_endpoint(world, lambda objects: objects)
        await a.run(a.db.close())
        if first != "answers":
            world.bucket.inject("missing", "GET", "probe/", count=1)
        for limit_s in 4, 1:
            b, began_at = await start_at(world, "b", HOME, FAR), true_time()
            await b.run(b.db.put("k", 1))
            assert true_time() - began_at < limit_s and (await b.run(b.db.status())).copy_of is None
            await b.run(b.db.close())


@pytest.mark.parametrize("original", ["answers", "is cut off"])
@virtual
async def test_an_alias_that_now_leads_to_a_clone_takes_no_write(original):
    with World() as world:
        await with_second_endpoint(world, lambda objects: objects)
        async with (await start_at(world, "b", HOME, FAR)).db as db:
            await db.put("through the alias", 1)
        world.bucket.place(HOME, FAR).objects = dict(world.bucket.objects)
        if original == "is cut off":
            cut_off_first_endpoint(world)
        b = await start_at(world, "b", HOME, FAR)
        with pytest.raises(NotLive if original == "answers" else Unavailable, match=UNLISTED):
            await b.run(b.db.put("k", 1))


@virtual
async def test_an_unanswered_test_of_a_remembered_alias_is_an_outage():
    with World() as world:
        await with_second_endpoint(world, lambda objects: objects)
        async with (await start_at(world, "b", HOME, FAR)).db as db:
            await db.put("through the alias", 1)
        throttled = world.bucket.inject("slow_down", "GET", "probe/")
        b = await start_at(world, "b", HOME, FAR)
        with pytest.raises(Unavailable, match="endpoints --add"):
            await b.run(b.db.put("new", 1))
        world.bucket.heal(throttled)
        assert await b.run(b.db.put("new", 2, if_absent=True))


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
        with pytest.raises(NotLive, match=UNLISTED):
            await b.run(b.db.move(NEW))
        assert not contents(world.bucket.place(NEW, FAR))


async def ahead_of_second_endpoint(world, objects):
    await with_second_endpoint(world, objects)
    b = await start_at(world, "b", HOME)
    await b.run(b.db.put("later", 1))
    await b.run(b.db.close())
    return await start_at(world, "b", HOME, FAR, follow=False)


@pytest.mark.parametrize("to", [None, NEW])
@pytest.mark.parametrize("is_head_lost", [False, True])
@virtual
async def test_a_clone_is_recovered_only_by_force(to, is_head_lost):
    with World() as world:
        b, clone = await ahead_of_second_endpoint(world, dict), world.bucket.place(HOME, FAR)
        if is_head_lost:
            clone.delete("head")
        before = contents(clone)
        with pytest.raises(NotLive, match=r"(is not among|may still be live).*--force"):
            await recover_to(b, to)
        assert contents(clone) == before
        await recover_to(b, NEW, force=True)
        assert (await (await start_at(world, "c", NEW, FAR)).db.get("later")).exists


@pytest.mark.parametrize("second", ["listed", "shown to be an alias", "untested"])
@virtual
async def test_a_store_is_recovered_under_another_name_only_if_that_is_known_to_be_its_server(second):
    with World() as world:
        a = await with_second_endpoint(world, lambda objects: objects)
        await a.run(a.db.endpoints(add=[FAR] * (second == "listed")))
        await a.run(a.db.close())
        b = await start_at(world, "b", HOME, FAR, follow=False)
        await b.run(b.db.sync())
        world.bucket.delete("head")
        if second != "shown to be an alias":
            cut_off_first_endpoint(world)
        with pytest.raises(NotLive, match=UNLISTED) if second == "untested" else nullcontext():
            await recover_to(b, None, dry_run=True)
            await recover_to(b, None)
            await b.run(b.db.put("k", 1))
            assert await b.run(b.db.endpoints()) == ["virtual", FAR][: 1 + (second == "listed")]


@virtual
async def test_a_clone_that_was_made_during_a_move_does_not_finish_it():
    with World() as world:
        a = await with_second_endpoint(world, dict)
        opening = world.bucket.place(NEW).inject(
            "hang", "PUT", "head", when=lambda _: forward_in(world.bucket.read("head"))
        )
        a.spawn(a.db.move(NEW))
        await opening.reached()
        for url in HOME, NEW:
            world.bucket.place(url, FAR).objects = dict(world.bucket.place(url).objects)
        world.bucket.place(NEW).heal(opening)
        b, before = await start_at(world, "b", HOME, FAR, follow=False), contents(world.bucket.place(NEW, FAR))
        with pytest.raises(NotLive, match=UNLISTED):
            await b.run(b.db.move(NEW))
        assert contents(world.bucket.place(NEW, FAR)) == before


@pytest.mark.parametrize("named_by", ["the settings", "an option"])
@virtual
async def test_a_forced_recovery_does_not_take_the_healthy_store_under_another_name_for_a_clone(named_by):
    with World() as world:
        await with_second_endpoint(world, lambda objects: objects)
        own, options = (FAR, {}) if named_by == "the settings" else (None, {"endpoint": FAR})
        b = await start_at(world, "b", HOME, own, follow=False)
        before = world.bucket.read("head")
        with pytest.raises(Conflict, match=r"is healthy|another name"):
            await recover_to(b, HOME, force=True, **options)
        assert world.bucket.read("head") == before


@pytest.mark.parametrize("named_by", ["the settings", "an option"])
@virtual
async def test_a_clone_is_recovered_by_force_while_the_original_is_silent(named_by):
    with World() as world:
        await with_second_endpoint(world, dict)
        own, options = (FAR, {}) if named_by == "the settings" else (None, {"endpoint": FAR})
        b = await start_at(world, "b", HOME, own, follow=False)
        world.bucket.place(NEW, FAR)
        cut_off_first_endpoint(world)
        with pytest.raises(JoinRefused, match="empty prefix"):
            await recover_to(b, HOME, force=True, **options)
        await recover_to(b, NEW, force=True, **options)
        await (await start_at(world, "c", NEW, FAR)).db.put("k", 1)


async def with_remembered_alias(world):
    await (await with_second_endpoint(world, lambda objects: objects)).db.close()
    async with (b := await start_at(world, "b", HOME, FAR, follow=False)).db as db:
        await db.put("through the alias", 1)
    return b


@pytest.mark.parametrize("to", [None, NEW])
@pytest.mark.parametrize("original", ["answers", "is cut off"])
@virtual
async def test_an_alias_that_now_leads_to_a_clone_is_recovered_only_by_force(original, to):
    with World() as world:
        b, clone = await with_remembered_alias(world), world.bucket.place(HOME, FAR)
        clone.objects = dict(world.bucket.objects)
        clone.delete("head")
        if original == "is cut off":
            cut_off_first_endpoint(world)
        before = contents(clone)
        with pytest.raises(NotLive if original == "answers" else Unavailable, match="--force"):
            await recover_to(b, to)
        assert contents(clone) == before
        await recover_to(b, NEW, force=True)
        await (await start_at(world, "c", NEW, FAR)).db.put("k", 1)


@virtual
async def test_an_alias_that_still_leads_to_the_server_takes_a_recovery_and_a_dry_run_with_keys_that_only_read():
    with World() as world:
        b, far = await with_remembered_alias(world), world.bucket.place(HOME, FAR)
        world.bucket.delete("head")
        denied = far.inject("denied", "PUT")
        await recover_to(b, None, dry_run=True)
        far.heal(denied)
        await recover_to(b, None)
        await (await world.start("c")).db.put("k", 1)


@pytest.mark.parametrize("failing", ["head", "probe/"])
@virtual
async def test_a_runner_that_starts_at_an_alias_fails_as_in_any_outage(failing):
    with World() as world:
        await with_remembered_alias(world)
        b = await start_at(world, "b", HOME, FAR, follow=False)
        place = world.bucket.place(HOME, FAR) if failing == "head" else world.bucket
        outage = place.inject("slow_down", "GET", failing)
        with pytest.raises(Unavailable):
            await b.run(b.db.work({"job": print}, until_idle=True))
        place.heal(outage)
        await b.run(b.db.work({"job": print}, until_idle=True))
