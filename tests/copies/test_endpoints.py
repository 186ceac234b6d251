"""A store lists the endpoints at which it takes writes."""

import asyncio

import pytest
from msgspec import Struct
from support.lease_stage import TTL, checkout_of
from support.places import BACKUP, FAR, HOME, NEW, contents, copy_by_hand, recover_to, start_at
from support.second_names import OWN, THIRD_NAME, alias, takes_writes
from support.upkeep import head_of

from bucketlog import Conflict, InvalidInput, JoinRefused, NotLive, Unavailable
from bucketlog.leases.acquire import claim
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.places import Home
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.request_faults import Fault
from bucketlog_lab.simulation.world import World


@virtual
async def test_an_endpoint_takes_writes_for_as_long_as_it_is_listed():
    with World() as world:
        db = (await world.start("a")).db
        alias(world)
        assert await db.endpoints() == [OWN] and not await takes_writes(world, FAR)
        assert await db.endpoints(add=["HTTPS://Far.Example:443/"]) == [OWN, FAR]
        b = await start_at(world, "b", HOME, FAR)
        commit = (await b.db.put("k", 1)).commit
        assert await db.endpoints(add=[FAR]) == [OWN, FAR] and (await db.sync()).commit == commit
        assert await db.endpoints(remove=[FAR]) == [OWN]
        assert (await b.db.status()).copy_of == HOME
        with pytest.raises(NotLive, match=f"bucketlog endpoints --add {FAR}"):
            await b.db.put("k", 2)
        assert not await takes_writes(world, FAR) and not world.bucket.keys("probe/0")


@virtual
async def test_a_listed_endpoint_costs_a_join_and_a_write_no_request():
    with World() as world:
        a = await world.start("a", follow=False)
        alias(world)
        await a.db.endpoints(add=[FAR])
        counts = []
        for name, endpoint in ("warm", OWN), ("first", OWN), ("second", FAR):
            node = await start_at(world, name, HOME, endpoint, follow=False)
            await node.db.put("k", 1)
            await asyncio.sleep(5)
            counts.append(world.bucket.count(client=node.name))
        assert counts[1] == counts[2] > 0


@pytest.mark.parametrize("asked_at", [OWN, FAR])
@pytest.mark.parametrize("force", [False, True])
@virtual
async def test_a_server_that_is_shown_to_be_another_is_never_added(asked_at, force):
    with World() as world:
        await world.start("a", follow=False)
        (clone := world.bucket.place(HOME, FAR)).objects = dict(world.bucket.objects)
        before, a = contents(clone), await start_at(world, "a", HOME, asked_at, follow=False)
        with pytest.raises(NotLive):
            await a.db.endpoints(add=[FAR], force=force)
        assert contents(clone) == before == contents(world.bucket)


@pytest.mark.parametrize("name", [FAR, "AWS"])
@virtual
async def test_an_endpoint_that_cannot_be_tested_is_added_only_by_force(name):
    with World() as world:
        db = (await world.start("a")).db
        world.bucket.place(HOME, FAR).fault_for = lambda *_: Fault("hang")
        with pytest.raises(Unavailable, match="--force"):
            await db.endpoints(add=[name])
        assert await db.endpoints(add=[name], force=True) == [OWN, name]


@pytest.mark.parametrize("checkout", ["a", "new"])
@virtual
async def test_a_server_that_was_renamed_is_listed_by_force_and_the_log_says_so(checkout):
    with World() as world:
        await (await world.start("a")).db.close()
        alias(world)
        world.bucket.fault_for = lambda *_: Fault("hang")
        db = (await start_at(world, checkout, HOME, FAR)).db
        with pytest.raises(NotLive, match="--force"):
            await db.endpoints(add=[FAR])
        with pytest.raises(NotLive):
            await db.endpoints(add=[THIRD_NAME], force=True)
        assert await db.endpoints(add=[FAR], force=True) == [OWN, FAR] and await takes_writes(world, FAR)
        assert any(commit.message.endswith(f"{FAR}, by force") for commit in [each async for each in db.log()])


@pytest.mark.parametrize("url", [NEW, BACKUP])
@virtual
async def test_force_does_not_open_a_copy_under_another_url(url):
    with World() as world:
        await (await world.start("a")).db.backup(BACKUP, endpoint=FAR)
        copy_by_hand(world.bucket, world.bucket.place(NEW, FAR))
        with pytest.raises(NotLive, match="recover --to"):
            await (await start_at(world, "b", url, FAR)).db.endpoints(add=[FAR], force=True)


@pytest.mark.parametrize(
    "change",
    [
        {"add": FAR},
        {"add": [1]},
        {"add": [""]},
        {"add": ["far.example"]},
        {"add": [f"{FAR}, {THIRD_NAME}"]},
        {"add": ["https://user:secret@far.example"]},
        {"remove": [THIRD_NAME]},
        {"remove": [FAR]},
        {"add": [THIRD_NAME], "remove": [THIRD_NAME]},
    ],
)
@virtual
async def test_a_change_that_makes_no_sense_is_refused(change):
    with World() as world:
        alias(world), alias(world, THIRD_NAME)
        await (await world.start("a")).db.endpoints(add=[FAR])
        db = (await start_at(world, "b", HOME, FAR)).db
        with pytest.raises(InvalidInput):
            await db.endpoints(**change)
        assert await db.endpoints() == [OWN, FAR]


@virtual
async def test_the_last_endpoint_is_not_removed():
    with World() as world:
        node = world.machine("a").new_node()
        node.bucket = world.bucket.place(HOME, FAR).client(node.name)
        await node.run(node.init())
        with pytest.raises(InvalidInput):
            await (await start_at(world, "a", HOME, FAR)).db.endpoints(remove=[FAR])


@virtual
async def test_two_changes_at_once_lose_neither_unnoticed_beside_a_crowd():
    with World() as world:
        a, b, *writers = [await world.start(f"n{n}") for n in range(8)]
        alias(world), alias(world, THIRD_NAME)

        async def write(db):
            for n in range(30):
                await db.put("k", n)

        changes = a.db.endpoints(add=[FAR]), b.db.endpoints(add=[THIRD_NAME])
        *endings, _ = await asyncio.gather(
            *changes, asyncio.gather(*(write(node.db) for node in writers)), return_exceptions=True
        )
        added = {name for name, it in zip((FAR, THIRD_NAME), endings, strict=True) if not isinstance(it, Conflict)}
        assert added and set(await a.db.endpoints()) == {OWN, *added}


@pytest.mark.parametrize("way", ["rewind", "move", "recover", "recover elsewhere"])
@virtual
async def test_the_list_outlives_what_keeps_the_store_on_its_server(way):
    with World() as world:
        a, follower = await world.start("a", follow=False), await world.start("follower", follow=False)
        alias(world), alias(world, THIRD_NAME)
        await a.db.put("k", 0)
        await a.db.endpoints(add=[THIRD_NAME])
        await follower.db.status()
        await a.db.endpoints(add=[FAR], remove=[THIRD_NAME])
        await follower.db.sync()  # which need not read the index
        url = NEW if way in ("move", "recover elsewhere") else HOME
        if way.startswith("recover"):
            world.bucket.delete("head")
            await recover_to(follower, NEW if url == NEW else None)
        else:
            await (a.db.rewind(1) if way == "rewind" else a.db.move(NEW))
        assert await takes_writes(world, FAR, url) and not await takes_writes(world, THIRD_NAME, url)


@virtual
async def test_a_store_that_goes_to_another_server_leaves_its_names_behind():
    with World() as world:
        a = await world.start("a", follow=False)
        alias(world)
        await a.db.endpoints(add=[FAR])
        await a.db.move(HOME, endpoint=THIRD_NAME)
        b = await start_at(world, "b", HOME, THIRD_NAME, follow=False)
        assert await b.db.endpoints() == [THIRD_NAME]
        world.bucket.place(HOME, THIRD_NAME).delete("head")
        await recover_to(b, None)
        assert await b.db.endpoints() == [THIRD_NAME]


@pytest.mark.parametrize("source", [HOME, NEW])
@virtual
async def test_a_backup_does_not_overwrite_the_store_under_an_unlisted_name(source):
    with World() as world:
        await (await world.start("a", follow=False)).db.put("k", 1)
        world.bucket.place(HOME, FAR).objects = world.bucket.objects
        await asyncio.sleep(5)
        copy_by_hand(world.bucket, world.bucket.place(NEW))
        with pytest.raises(JoinRefused, match="takes writes"):
            await (await start_at(world, "b", source)).db.backup(HOME, endpoint=FAR)


@virtual
async def test_an_older_writer_keeps_the_list():
    class OlderHome(Struct, omit_defaults=True):
        url: str
        endpoint: str
        anchored_at: float
        is_backup: bool = False

    with World() as world:
        alias(world)
        await (await world.start("a")).db.endpoints(add=[FAR])
        rewritten = pack(unpack(pack(head_of(world).index.home), OlderHome))
        assert unpack(rewritten, Home).endpoints == [OWN, FAR]


@pytest.mark.parametrize(
    "host, is_amazon_s3",
    [
        ("s3.amazonaws.com", True),
        ("s3.eu-west-1.amazonaws.com", True),
        ("s3-eu-west-1.amazonaws.com", True),
        ("s3-fips.dualstack.us-east-2.amazonaws.com", True),
        ("bucket.vpce-0a1b-c2d3.s3.ap-southeast-2.vpce.amazonaws.com", True),
        ("s3.cn-north-1.amazonaws.com.cn", False),  # these two have their own buckets
        ("s3.us-gov-west-1.amazonaws.com", False),
        ("s3-123.us-east-1.elb.amazonaws.com", False),
        ("ec2-192-0-2-1.compute-1.amazonaws.com", False),
        ("s3-outposts.us-east-1.amazonaws.com", False),
        ("s3.amazonaws.com.example", False),
        ("s3.amazonaws.com/other-bucket", False),
    ],
)
def test_amazons_own_endpoints_are_one_place(host, is_amazon_s3):
    assert Home(HOME, "", 0).lists(f"https://{host}") == Home(HOME, f"https://{host}", 0).lists("") == is_amazon_s3


@virtual
async def test_a_name_is_removed_while_a_job_runs_only_by_force():
    with World() as world:
        db = (await world.start("a")).db
        alias(world)
        await db.endpoints(add=[FAR])
        runner = await start_at(world, "runner", HOME, FAR)
        await runner.run(claim(checkout_of(runner), "job/1", TTL))
        with pytest.raises(Conflict, match=r"Jobs are running.*--force"):
            await db.endpoints(remove=[FAR])
        await runner.run(runner.db.put("result", 1))
        assert await db.endpoints(add=["AWS"], force=True) == [OWN, FAR, "AWS"]
        assert await db.endpoints(remove=[FAR], force=True) == [OWN, "AWS"]


@pytest.mark.parametrize("is_in_touch", [True, False], ids=["it has seen the removal", "its claim crosses it"])
@virtual
async def test_a_runner_that_only_posts_claims_no_job_at_a_removed_name(is_in_touch):
    with World() as world:
        db, starts = (await world.start("a")).db, []
        alias(world)
        await db.endpoints(add=[FAR])

        async def job(running):
            starts.append(running.id)

        async def write(node):
            while True:
                await node.db.put(node.name, 1)

        runner = await start_at(world, "runner", HOME, FAR)
        world.bucket.profile = "s3"
        for n in range(3):
            (writer := await world.start(f"writer{n}")).spawn(write(writer))
        await asyncio.sleep(2)  # for one of them to become the combiner
        working = runner.spawn(runner.db.work({"job": job}))
        await asyncio.sleep(5)
        checkout, is_claiming, is_removed = checkout_of(runner), asyncio.Event(), asyncio.Event()

        async def commit_late(request, *rest, commit=checkout.commit, **options):
            if request.message.startswith("start job"):
                is_claiming.set()
                await is_removed.wait()
            return await commit(request, *rest, **options)

        if not is_in_touch:
            checkout.commit = commit_late
            await db.jobs.submit("job", "one")
            await is_claiming.wait()
        await db.endpoints(remove=[FAR])
        await asyncio.sleep(3)
        is_removed.set()
        await db.jobs.submit("job", "one")
        await asyncio.wait([working], timeout=20)
        assert not starts and isinstance(working.exception(), NotLive)


@virtual
async def test_a_busy_store_takes_no_write_through_a_removed_endpoint():
    with World() as world:

        async def keep_writing(node):
            while True:
                await node.db.put(node.name, 1)
                await asyncio.sleep(0.05)

        a, b = await world.start("a"), await world.start("b")
        alias(world)
        await a.db.endpoints(add=[FAR])
        far = await start_at(world, "far", HOME, FAR)
        writers = [node.spawn(keep_writing(node)) for node in (a, b)]
        await asyncio.sleep(3)
        await far.db.put("listed", 1)
        await a.db.endpoints(remove=[FAR])
        for _ in range(3):
            with pytest.raises(NotLive):
                await far.db.put("unlisted", 1)
        for writer in writers:
            writer.cancel()
        await a.db.sync()
        assert not (await a.db.get("unlisted")).exists
