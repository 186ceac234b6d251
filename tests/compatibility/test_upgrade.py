"""What each release left, before, during and after `upgrade`. `write_places.py` made it."""

import asyncio
import io
import re
from contextlib import suppress
from functools import partial

import msgspec
import pytest
from compatibility.write_places import BACKUP, FIRST, HOME, NEW, SMALL, describe
from msgspec.structs import replace
from support import places
from support.places import FAR
from support.released_stores import FORMAT_3, assert_whole, released, start_at
from support.upkeep import head_of, recover, until
from xxhash import xxh3_64_digest

from bucketlog import LeaseHeld, NeedsUpgrade, NotLive, OutcomeUnknown, Unavailable, Unfinished, aio
from bucketlog.api.database import checkout_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import keys
from bucketlog.leases.grants import open_grants
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMAT_VERSION, NO_LINEAGE, Kind, pack, unwrap_first, wrap
from bucketlog.protocol.frames import Draft, Note
from bucketlog.protocol.proposals import Request, new_id
from bucketlog.protocol.records import Writes
from bucketlog.protocol.segments import encode_segment
from bucketlog_lab.simulation import true_time, virtual

in_each_older_format = pytest.mark.parametrize("format", [1, "d2eef10", *FORMAT_3])


def contents(world):
    places = world.bucket.places.values()
    return {(it.url, key): it.read(key) for it in places for key in it.objects if not key.startswith("probe/")}


class OldHolders:
    """They renew their heartbeats as format 1 did, until a renewal is refused."""

    def __init__(self, world):
        self.tasks = [asyncio.create_task(self._renew(world, key)) for key in world.bucket.keys("leases/0")]

    async def _renew(self, world, key):
        envelope = unwrap_first(Kind.HEARTBEAT, body := world.bucket.read(key))
        for counter in range(1000, 10**6):
            if world.bucket.read(key) != body:
                return
            body = wrap(Kind.HEARTBEAT, envelope.store_id, NO_LINEAGE, envelope.payload[:-8] + counter.to_bytes(8), 1)
            world.bucket.write(key, body)
            await asyncio.sleep(5)

    @property
    def have_stopped(self):
        return all(task.done() for task in self.tasks)


class OldCombiner:
    """It makes one round of format 1 straight after another, unless the bell asks it for a turn."""

    def __init__(self, world, gives_turns):
        self.rounds = 0
        self.task = asyncio.create_task(self._run(world, gives_turns))

    async def _run(self, world, gives_turns):
        heard, stored = world.bucket.read(names.BELL), world.bucket.read("head")
        index = stored[stored.rindex(b"BKLG") :]
        while (head := head_of(world)).format == 1:
            id = new_id(head.position.round, 1, world.bucket.random)
            new = head.then_noting(id, Note(message="old"), head.index, world.bucket.time(), SMALL)
            at, frames = new.position, b"".join(frame.data for frame in reversed(new.unsealed()))
            front = wrap(Kind.FRONT, at.store_id, at.lineage, pack([at, [], 1.0, len(frames)]), 1)
            world.bucket.write("head", front + frames + index)
            self.rounds += 1
            if gives_turns and heard != (heard := world.bucket.read(names.BELL)):
                ring = unwrap_first(Kind.POST, heard)
                _, expires, proposals, newer, turn, turn_ms = msgspec.msgpack.decode(ring.payload)
                assert (ring.version, proposals, newer, turn[4]) == (1, [], [], None) and expires > world.bucket.time()
                await asyncio.sleep(turn_ms / 1000)
            await asyncio.sleep(0.25)


@in_each_older_format
@virtual
async def test_before_the_upgrade_everything_is_read_and_nothing_is_written(format):
    async with released(format=format) as (world, expected):
        before, db = contents(world), (await world.start("checkout")).db
        await assert_whole(db, expected)
        await assert_whole((await world.start("new")).db, expected)
        await db.verify(bucket=True)
        await db.gc(dry_run=True)
        watching = asyncio.ensure_future(anext(db.watch("never")))
        await asyncio.sleep(700)  # past the holders' TTLs, and long enough for upkeep and a census
        for write in [
            partial(db.put, "k", 1),
            partial(db.put, "k", "x" * 5000),
            partial(db.import_file, io.BytesIO(b'{"key": "k", "value": "%s"}\n' % (b"x" * 50_000))),
            partial(db.jobs.submit, "square"),
            partial(db.jobs.cancel, "running"),
            partial(db.work, {"square": len}),
            partial(db.set_poll_budget, 5),
            partial(db.rewind, db.position.commit - 20),
            partial(db.gc, keep_history=0),
            partial(db.move, NEW),
            db.lease("deploy").__aenter__,
            db.runners.list,
            db.snapshot,
        ]:
            with pytest.raises(NeedsUpgrade, match="Run `bucketlog upgrade`"):
                await write()
        assert (await db.upgrade(dry_run=True)).from_format == {1: 1, "d2eef10": 2}.get(format, 3)
        assert contents(world) == before
        watching.cancel()


@pytest.mark.parametrize("state", ["damaged", "has seen format 4"])
@in_each_older_format
@virtual
async def test_no_state_of_a_checkout_lets_a_put_upgrade_the_store(format, state, monkeypatch):
    async with released(format=format) as (world, _):
        node = await world.start("checkout", follow=False)
        await node.db.sync()
        await node.db.close()
        if state == "damaged":
            (node.machine.path / ".bucketlog/state/log").write_bytes(b"")
        else:
            monkeypatch.setattr("bucketlog.checkout.checkout.require_format", lambda *_: None)
        before = world.bucket.read("head")
        may_post = state != "damaged" and head_of(world).combining.combiner
        with pytest.raises(OutcomeUnknown if may_post else NeedsUpgrade, match="Run `bucketlog upgrade`"):
            await (await world.start("checkout", follow=False)).db.put("k", 1)
        assert world.bucket.read("head") == before


@in_each_older_format
@virtual
async def test_an_older_recover_meets_the_new_format_from_the_upgrade_on(format):
    """It reads each segment that this pattern puts above its own round, and stops at a later format."""
    pattern = re.compile(
        r"lineages/[0-9a-f]+/segments/([0-9]{15})-[^/]*"
        if format == 1
        else r"lineages/[0-9a-f]{16}/segments/([0-9]{15})-[0-9a-f]{16}"
    )

    def stops_it():
        keys = set(world.bucket.keys()) - {names.GUARDS[1]}  # which format 3 passes over
        later = [key for key in keys if (it := pattern.fullmatch(key)) and int(it[1]) > last_round]
        return any(unwrap_first(Kind.SEGMENT, world.bucket.read(key)).version == FORMAT_VERSION for key in later)

    async with released(format=format) as (world, _):
        owner, last_round = await world.start("operator", follow=False), head_of(world).position.round
        swap = world.bucket.inject("hold", "PUT", "head", count=1)
        upgrading = owner.spawn(owner.db.upgrade(force=True))
        await swap.reached()
        assert stops_it()
        swap.release()
        await upgrading
        await owner.db.snapshot()
        await owner.db.gc(keep_history=0)
        assert stops_it()
        world.bucket.delete("head")
        await recover(owner)
        assert head_of(world).position.round < 10**12


@virtual
async def test_the_upgrade_is_one_swap_and_checkouts_download_no_snapshot():
    async with released() as (world, expected):
        follower, owner, before = await world.start("checkout"), await world.start("owner"), contents(world)
        last, done = head_of(world).position.commit, await owner.db.upgrade(force=True)
        assert (done.from_format, done.to_format, done.commit) == (1, 4, last + 1)
        changed = {key for (url, key), body in contents(world).items() if before.get((url, key)) != body}
        spares = {key for key in changed - {names.UPGRADE_GUARD} if "/segments/" in key}
        assert len(spares) <= 2 and not any((HOME, key) in before for key in spares)
        assert changed == {"head", names.UPGRADE_GUARD, names.ANCHOR, *spares, *world.bucket.keys("leases/0")}
        assert before.keys() | {(HOME, key) for key in (names.UPGRADE_GUARD, *spares)} == contents(world).keys()
        assert world.bucket.count("PUT", "head") == 1
        await follower.db.sync()
        assert not [it for it in world.bucket.requests if it.client == follower.name and "/parts/" in it.key]
        for db in follower.db, (await world.start("new")).db, (await start_at(world, "away", FIRST)).db:
            await assert_whole(db, expected, ["upgrade to format 4"])
        assert (await follower.db.commit(add={"count": 1})).commit == done.commit + 1
        await follower.db.verify(bucket=True)
        assert (await owner.db.jobs.show("finished")).attempts[0].outcome == "done"

        before, again = contents(world), await owner.db.upgrade()
        assert (again.from_format, again.holders) == (4, []) and contents(world) == before
        await owner.db.backup(BACKUP)
        assert (await (await start_at(world, "reader", BACKUP)).db.get("count")).value == 31


def set_old_history(world, history_s):
    stored = world.bucket.read("head")
    index = unwrap_first(Kind.INDEX, stored[(at := stored.rindex(b"BKLG")) :])
    payload = index.payload.replace(pack(head_of(world).index.history_s), pack(history_s))
    world.bucket.write("head", stored[:at] + wrap(Kind.INDEX, index.store_id, index.lineage, payload, 1))


@pytest.mark.parametrize("is_set_during_the_wait", [False, True])
@virtual
async def test_the_history_setting_outlives_head_from_the_upgrade_on(is_set_during_the_wait):
    async with released() as (world, _):
        year_s = 365 * 86400.0
        set_old_history(world, 2 * 86400.0 if is_set_during_the_wait else year_s)
        owner = await world.start("owner", follow=False)
        await owner.db.upgrade(force=not is_set_during_the_wait, on_wait=lambda _: set_old_history(world, year_s))
        world.bucket.delete("head")
        await recover(owner)
        assert head_of(world).index.history_s == year_s


def with_home_named(stored, endpoint):
    envelope = unwrap_first(Kind.INDEX, stored[(at := stored.rindex(b"BKLG")) :])
    index = msgspec.msgpack.decode(envelope.payload)
    index[0][0][2] = index[0][0][2].replace('"endpoint":"virtual"', f'"endpoint":"{endpoint}"')
    assert endpoint in index[0][0][2]
    return stored[:at] + wrap(Kind.INDEX, envelope.store_id, envelope.lineage, pack(index), 1)


@virtual
async def test_it_names_the_home_by_the_address_that_reached_it():
    async with released() as (world, _):
        anchor = world.bucket.objects[names.ANCHOR]
        world.bucket.objects[names.ANCHOR] = anchor._replace(modified=head_of(world).index.home.id)
        world.bucket.write("head", with_home_named(world.bucket.read("head"), "the server of profile default"))
        await (await world.start("checkout", follow=False)).db.upgrade(force=True, same_server=True)
        assert head_of(world).index.home.endpoints == [world.bucket.endpoint]


@virtual
async def test_it_waits_for_live_holders_and_not_for_dead_ones():
    async with released() as (world, _):
        db, holders, told = (await world.start("checkout")).db, OldHolders(world), []
        with pytest.raises(LeaseHeld, match=r"runner .* still holds the lease of job 'running', and 1 more"):
            await db.upgrade(wait=100, on_wait=told.append)
        assert {(it.kind, it.name) for it in told[-1]} == {("job", "running"), ("lock", "deploy")}
        assert head_of(world).format == 1 and not any(task.done() for task in holders.tasks)
        for task in holders.tasks:
            task.cancel()
        began_at = true_time()
        assert (await db.upgrade()).holders == [] and 20 < true_time() - began_at < 35


@pytest.mark.parametrize(
    "method, prefix, stalls_holders, seconds", [("GET", "head", False, 45), (None, "", True, 28), ("PUT", "", True, 28)]
)
@virtual
async def test_trouble_with_the_bucket_does_not_make_a_live_holder_look_dead(method, prefix, stalls_holders, seconds):
    async with released() as (world, _):
        node, holders = await world.start("checkout"), OldHolders(world)
        upgrading = node.spawn(node.db.upgrade())
        await asyncio.sleep(14.5)
        world.bucket.inject("slow_down", method, prefix)
        for task in holders.tasks if stalls_holders else ():
            task.cancel()
        await asyncio.sleep(seconds)
        world.bucket.heal()
        await asyncio.sleep(5)
        holders = OldHolders(world) if stalls_holders else holders
        await asyncio.sleep(60)
        assert head_of(world).format == 1 and not upgrading.done()
        for task in holders.tasks:
            task.cancel()
        await upgrading


@in_each_older_format
@virtual
async def test_forced_it_stops_the_holders_and_their_work_passes_on_after_a_ttl(format):
    async with released(format=format) as (world, _):
        db, holders, runs = (await world.start("checkout")).db, OldHolders(world), []
        assert len((await db.upgrade(force=True)).holders) == 2
        began_at = true_time()
        async with db.lease("deploy", wait=None):
            assert holders.have_stopped and true_time() - began_at >= 30

        async def square(job):
            runs.append(job.id)

        await db.work({"square": square}, until_idle=True)
        assert sorted(runs) == ["running", "waiting"]


@in_each_older_format
@virtual
async def test_a_second_run_leaves_the_heartbeats_of_this_release_alone(format):
    async with released(format=format) as (world, _):
        db = (await world.start("checkout")).db
        await db.upgrade(force=True)
        async with db.lease("new", ttl=3) as lease:
            await asyncio.sleep(5)
            other = await world.start("other", follow=False)
            await other.db.upgrade()
            assert not world.bucket.count("PUT", "leases/", other.name)
            lease.check()


@pytest.mark.parametrize("fault", ["hang", "hang_reply"])
@pytest.mark.parametrize("format", [1, "d2eef10", "186ecad2-no-wait"])
def test_an_upgrade_that_is_killed_at_any_request_is_finished_by_the_next(format, fault):
    @virtual
    async def attempt(requests):
        async with released(format=format) as (world, expected):
            doomed, holders = await world.start("checkout", follow=False), OldHolders(world)
            hang = world.bucket.inject(fault, client=doomed.name, skip=requests)
            working = doomed.spawn(doomed.db.upgrade(force=True))
            await until(lambda: working.done() or hang.fired)
            doomed.crash()
            world.bucket.heal()
            await asyncio.sleep(1)
            db, is_upgraded = (await world.start("checkout", follow=False)).db, head_of(world).format == 4
            await assert_whole(db, expected, ["upgrade to format 4"] * is_upgraded)
            await db.upgrade(force=True)
            await assert_whole(db, expected, ["upgrade to format 4"])
            await asyncio.sleep(6)
            assert holders.have_stopped and await db.put("k", 1)
            return bool(hang.fired), is_upgraded

    endings = [attempt(0)]
    while endings[-1][0]:
        endings.append(attempt(len(endings)))
    assert {(True, False), (True, True)} < set(endings)


@virtual
async def test_it_names_the_schedules_of_the_first_release_until_they_are_applied():
    async with released() as (world, _):
        db = (await world.start("checkout")).db
        assert (await db.upgrade(force=True)).stopped_schedules == []
        await checkout_of(db).commit(Request(Writes([keys.MARK + b"nightly"], [b"%d" % world.bucket.time()])))
        assert (await db.upgrade()).stopped_schedules == ["nightly"]
        await db.apply({"nightly": JobDefinition(function=len, schedule="0 3 * * *")})
        assert (await db.upgrade()).stopped_schedules == []


@in_each_older_format
@virtual
async def test_two_upgrades_at_once_make_one_commit(format):
    async with released(format=format) as (world, expected):
        a, b = await world.start("a"), await world.start("b")
        await asyncio.gather(a.db.upgrade(force=True), b.db.upgrade(force=True))
        await assert_whole(a.db, expected, ["upgrade to format 4"])


@in_each_older_format
@virtual
async def test_a_swap_whose_reply_is_lost_is_never_reported_as_unwritten(format):
    async with released(format=format) as (world, _):
        db = (await world.start("checkout", follow=False)).db
        world.bucket.on_write = lambda key, _: key == "head" and world.bucket.inject("slow_down")
        world.bucket.inject("hang_reply", "PUT", "head")
        with pytest.raises(Unfinished, match="Run `bucketlog upgrade` again"):
            await db.upgrade(force=True)


@pytest.mark.parametrize("gives_turns", [True, False])
@virtual
async def test_from_far_away_it_takes_a_turn_from_busy_writers_and_loses_none_of_their_commits(gives_turns):
    async with released() as (world, expected):
        db = (await world.start("checkout", follow=False, timeout=5)).db
        world.bucket.distances_s["checkout"] = 0.4
        combiner = OldCombiner(world, gives_turns)
        if not gives_turns:
            with pytest.raises(Unfinished, match="stop them, or upgrade from nearer"):
                await db.upgrade(force=True)
            combiner.task.cancel()
        await db.upgrade(force=True)
        await assert_whole(db, expected, ["upgrade to format 4", *["old"] * combiner.rounds])
        with suppress(asyncio.CancelledError):
            await combiner.task


@virtual
async def test_an_old_post_is_never_saved_and_holds_nobody_up():
    async with released() as (world, _):
        nodes = [await world.start(f"writer{n}") for n in range(6)]
        await nodes[0].db.upgrade(force=True)
        at = head_of(world).position
        id = new_id(at.round, 512, world.bucket.random)
        proposal = [id, at.round, at.chain, "old", Request(Writes([b"old"], [b"1"]))]
        for entry in proposal, [0, *proposal]:
            body = wrap(Kind.POST, at.store_id, at.lineage, pack([b"w", world.bucket.time() + 60, [entry]]), 1)
            for key in names.BELL, names.new_post(at.round + 3, id, 1, world.bucket.random):
                world.bucket.write(key, body)
            for _ in range(5):
                await asyncio.gather(*(node.db.commit(add={"n": 1}) for node in nodes))
        assert world.bucket.count("GET", "inbox/0/") and not (await nodes[0].db.outcome(id.hex())).saved
        await nodes[0].db.sync()
        assert not await nodes[0].db.get("old") and (await nodes[0].db.get("n")).value == 60


@in_each_older_format
@virtual
async def test_an_old_backup_is_read_copied_and_recovered_from_but_not_upgraded(format):
    async with released(format=format) as (world, expected):
        node = await start_at(world, "reader", BACKUP)
        await assert_whole(node.db, expected)
        for refused in node.db.upgrade(force=True), node.db.put("k", 1):
            with pytest.raises(NotLive, match="is a backup"):
                await refused
        await node.db.backup("s3://virtual/second")
        world.bucket.objects.clear()
        helper = node.machine.new_node()
        done = await aio.recover(node.machine.path, to=NEW, environment=helper.env, bucket=node.bucket)
        assert "format 4" in done.finding
        db = (await start_at(world, "new", NEW)).db
        found = await describe(db)
        assert [found[it] == expected[it] for it in ("records", "schedules")] == [True, True] and await db.put("k", 1)


@pytest.mark.parametrize("loss", ["deleted", "damaged"])
@virtual
async def test_a_store_that_lost_its_old_head_is_recovered(loss):
    async with released() as (world, expected):
        node, old = await world.start("checkout", follow=False), head_of(world)
        if loss == "deleted":
            await node.db.sync()
            node = await world.start("joined", follow=False)
            world.bucket.delete("head")
        else:
            world.bucket.write("head", b"x" + world.bucket.read("head")[1:])
        assert "format 4" in (await recover(node)).finding
        assert (await describe(db := (await world.start("new")).db))["records"] == expected["records"]
        assert loss == "deleted" or head_of(world).index.lineages[:-1] == old.index.lineages
        assert await db.put("k", 1)


@virtual
async def test_an_old_checkout_that_has_only_read_can_recover_the_store():
    async with released() as (world, expected):
        (world.machine("checkout").path / ".bucketlog/home").unlink()  # the first release made no such note
        await (await world.start("owner", follow=False)).db.upgrade(force=True)
        await (reader := await world.start("checkout", follow=False)).db.sync()
        world.bucket.delete("head")
        assert "format 4" not in (await recover(reader)).finding
        assert (await describe((await world.start("new")).db))["records"] == expected["records"]


@virtual
async def test_an_old_move_that_was_killed_is_finished():
    async with released("moving") as (world, expected):
        db = (await world.start("checkout", follow=False, timeout=10)).db
        with pytest.raises(Unavailable, match=f"run `bucketlog move {NEW}` again"):
            await db.upgrade()
        await db.move(NEW)
        for each in db, (await start_at(world, "away", FIRST)).db:
            await assert_whole(each, expected, [f"move from {HOME} to {NEW}"])
        assert await db.put("k", 1)


@pytest.mark.parametrize("sent, read", [(2, 3), (3, 2), (3, 4), (4, 3)])
@virtual
async def test_no_trailer_passes_for_that_of_another_format(sent, read):
    """A poll reads nothing else, so an older follower would go on applying rounds."""
    async with released(format="d2eef10") as (world, _):
        header = head_of(world).header()
        at, trailer = header.position, header.trailer(sent)
        seed = {2: 0, 3: 3, 4: 4}
        checksums = {it: xxh3_64_digest(at.store_id + at.chain + trailer[:-9], seed[it]) for it in (sent, read)}
        assert checksums[sent] == trailer[-9:-1] != checksums[read]


@virtual
async def test_it_does_not_build_on_a_round_whose_spare_is_a_rivals():
    async with released(format="d2eef10") as (world, _):
        db, head = (await world.start("checkout", follow=False)).db, head_of(world)
        last = head.frames[-1]
        before = replace(head.position, round=last.round - 1, chain=last.previous)
        rival = Draft(last.lineage, last.commit, last.digest).frame(before, last.time)
        world.bucket.write(key := names.spare_after(before), encode_segment(key, before.store_id, [rival])[1])
        with pytest.raises(Unavailable, match="two writes of round"):
            await db.upgrade(force=True)


@virtual
async def test_a_draft_of_format_2_opens_whole_and_takes_writes_once_upgraded():
    async with released(format=2) as (world, expected):
        for name, url in ("checkout", HOME), ("new", HOME), ("reader", BACKUP), ("away", FIRST):
            await assert_whole(db := (await start_at(world, name, url)).db, expected)
        await db.upgrade(force=True)
        assert (await db.commit(add={"count": 1})).totals == {"count": 31}


@in_each_older_format
@virtual
async def test_every_write_outlives_head_from_the_upgrade_on(format):
    async with released(format=format) as (world, _):
        behind = await world.start("checkout", follow=False)
        if format == 1:
            await behind.db.sync()
            combiner = OldCombiner(world, gives_turns=False)
            await until(lambda: combiner.rounds > 3)
            combiner.task.cancel()
        await (await world.start("owner", follow=False)).db.upgrade(force=True)
        upgraded = head_of(world).position.commit
        world.bucket.delete("head")
        await recover(behind)
        assert head_of(world).index.lineages[-1].fork.commit == upgraded


@in_each_older_format
@virtual
async def test_a_head_from_before_the_upgrade_is_not_upgraded_again(format):
    async with released(format=format) as (world, _):
        owner, other = [await world.start(name, follow=False) for name in ("owner", "other")]
        earlier = world.bucket.read("head")
        await owner.db.upgrade(force=True)
        await owner.db.put("saved", 1)
        world.bucket.write("head", earlier)
        with pytest.raises(Unavailable, match="was put back"):
            await other.db.upgrade(force=True)
        await recover(owner)
        assert await (await world.start("new")).db.get("saved")


@pytest.mark.parametrize("has_used_the_original", [False, True])
@in_each_older_format
@virtual
async def test_force_does_not_make_a_clone_live(format, has_used_the_original):
    async with released(format=format) as (world, _):
        anchor = world.bucket.objects[names.ANCHOR]
        world.bucket.objects[names.ANCHOR] = anchor._replace(modified=head_of(world).index.home.id)
        (clone := world.bucket.place(HOME, FAR)).objects = dict(world.bucket.objects)
        if has_used_the_original:
            await (await world.start("staging", follow=False)).db.close()
        db = (await places.start_at(world, "staging", HOME, FAR)).db
        with pytest.raises(NotLive):
            await db.upgrade(force=True, **{"same_server": True} if has_used_the_original else {})
        assert clone.read("head") == world.bucket.read("head")


@in_each_older_format
@pytest.mark.parametrize("url", [BACKUP, "s3://virtual/second"])
@virtual
async def test_a_store_is_backed_up_before_its_upgrade_and_recovered_from_that(format, url):
    async with released(format=format) as (world, expected):
        db, before = (await world.start("checkout", follow=False)).db, dict(world.bucket.objects)
        await db.backup(url)
        assert world.bucket.objects == before
        node = await start_at(world, "reader", url)
        await assert_whole(node.db, expected)
        assert (await node.db.status()).bucket.format == 3  # since its writers did not keep the rules of 4
        world.bucket.objects.clear()
        await aio.recover(node.machine.path, to=NEW, environment=node.machine.new_node().env, bucket=node.bucket)
        db = (await start_at(world, "new", NEW)).db
        assert (await describe(db))["records"] == expected["records"] and await db.put("k", 1)


@pytest.mark.parametrize("format", FORMAT_3)
@virtual
async def test_a_holder_of_format_3_takes_the_mark_for_a_departure(format):
    """It takes one that starts with `left at the upgrade` for a renewal by a watcher, and renews over it."""
    async with released(format=format) as (world, _):
        db = (await world.start("new")).db
        heartbeats = {it.heartbeat for it in open_grants(checkout_of(db).local.view())}
        await db.upgrade(force=True)
        marks = [unwrap_first(Kind.HEARTBEAT, world.bucket.read(key)) for key in heartbeats]
        assert [(it.version, it.payload[16:]) for it in marks] == [(1, b"left at format 4")] * 2


@pytest.mark.parametrize("format", FORMAT_3)
@virtual
async def test_format_3_is_upgraded_at_another_name_for_its_server_only_on_the_users_word(format):
    async with released(format=format) as (world, _):
        world.bucket.place(HOME, FAR).objects = world.bucket.objects
        db = (await places.start_at(world, "new", HOME, FAR)).db
        with pytest.raises(NotLive, match="--same-server"):
            await db.upgrade(force=True)
        await db.upgrade(force=True, same_server=True)
        assert await db.put("k", 1)


@pytest.mark.parametrize("format", FORMAT_3)
@virtual
async def test_the_upgrade_goes_on_though_an_older_collection_has_stored_the_same_spare(format):
    async with released(format=format) as (world, expected):
        at, frames = (head := head_of(world)).position, b"".join(frame.data for frame in head.unsealed())
        assert frames
        spare = names.spare(at.lineage, at.round, at.chain[8:])
        world.bucket.write(spare, wrap(Kind.SEGMENT, at.store_id, at.lineage, frames, head.format))
        db = (await world.start("checkout")).db
        await db.upgrade(force=True)
        await assert_whole(db, expected, [f"upgrade to format {FORMAT_VERSION}"])
        await db.put("later", 1)
