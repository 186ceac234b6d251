"""Followers poll the mirror while it serves, and `head` while it does not. Time here is virtual."""

import asyncio
from bisect import bisect_left

import pytest
from support.mirror_world import KEY, fleet, founder, polls_per_s, visible_s, watcher

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS, Downlink, VirtualBucket
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

PACE_S = Tuning().mirror_poll_s


async def require_mirror_polled(world, machines):
    of_head, of_mirror = await polls_per_s(world, 5)
    assert of_head < 1.3 * machines and of_mirror > 0.88 * machines / PACE_S


@virtual
async def test_running_followers_take_up_a_mirror_and_leave_it():
    with World() as world:
        readers = await fleet(world, 4)
        owner, mirror = await founder(world, follow=False)
        await asyncio.sleep(2)
        await require_mirror_polled(world, 4)
        assert max([await visible_s(owner, readers) for _ in range(10)]) < PACE_S + 0.08

        await owner.run(owner.db.remove_mirror())
        assert await visible_s(owner, readers) < 1.1
        assert await polls_per_s(world, 6) == [pytest.approx(4 / 0.3, rel=0.1), 0]
        assert not mirror.objects


@virtual
async def test_a_machine_polls_the_mirror_once_for_all_its_checkouts():
    with World() as world:
        owner, _ = await founder(world, follow=False)
        for number in range(1, 8):
            world.machine(f"m{number}").beside(world.machine("m0"))
        readers = await fleet(world, 8)
        of_head, of_mirror = await polls_per_s(world, 10)
        assert of_head < 2 and 0.96 < of_mirror * PACE_S < 1.44
        assert await visible_s(owner, readers) < PACE_S + 0.08


@pytest.mark.parametrize("look_s", [0, 0.1])
@virtual
async def test_a_short_command_copies_its_round_before_it_ends(look_s):
    with World() as world:
        await founder(world)
        reader = await watcher(world, "reader", checks=False)
        await asyncio.sleep(1)
        world.bucket.inject("outage", prefix="head", client="reader")
        command = await world.start("command", follow=False)
        world.bucket.inject("latency", "GET", EXPRESS, client="command", seconds=look_s)
        saved = await command.run(command.db.put("key", 1))
        await command.run(command.db.close())
        command.crash()
        await asyncio.sleep(PACE_S + 0.07)
        assert reader.db.position.commit == saved.commit


@pytest.mark.parametrize("fault", ["outage", "hang", "denied"])
@virtual
async def test_a_lost_mirror_holds_up_no_write_and_a_short_commands_end_only_briefly(fault):
    with World() as world:
        await founder(world, follow=False)
        world.bucket.inject(fault, prefix=EXPRESS)
        command, began = await world.start("command", follow=False), true_time()
        await command.run(command.db.put("key", 1))
        assert true_time() - began < 0.1
        await command.run(command.db.close())
        assert true_time() - began < 0.4


@virtual
async def test_a_round_leaves_for_the_mirror_before_its_maker_applies_it():
    with World() as world:
        owner, mirror = await founder(world, follow=False)
        shown = []
        mirror.on_request = lambda _, method, key: method == "PUT" and shown.append(owner.db.position.commit)
        world.bucket.inject("latency", "PUT", "head", seconds=0.05)  # in which it finds the version to replace
        saved = await owner.run(owner.db.put("key", 1))
        assert shown == [saved.commit - 1]


@virtual
async def test_a_poll_that_fails_is_tried_once_more_at_once():
    with World() as world:
        await founder(world, follow=False)
        await fleet(world, 1)
        world.bucket.inject("internal", "GET", EXPRESS, count=3)
        await asyncio.sleep(1)
        first, second, third = (sent.time for sent in world.bucket.requests if sent.fault)
        assert second - first < 0.02 < third - second


@pytest.mark.parametrize("commits_per_s", [0, 2, 12])
@virtual
async def test_vouches_keep_reads_local_for_a_machine_that_never_reads_head(commits_per_s):
    with World(tuning=Tuning(mirror_check_s=3.0)) as world:
        owner, _ = await founder(world)
        await fleet(world, 20)
        reader = await watcher(world, "reader", checks=False, max_staleness=3)
        await asyncio.sleep(3)
        before = world.bucket.count("GET", "head", "reader")
        for tick in range(120):
            if tick % 12 < commits_per_s:
                owner.spawn(owner.db.put("key", tick))
            await reader.run(reader.db.get("key"))
            await asyncio.sleep(1 / 12)
        assert world.bucket.count("GET", "head", "reader") == before


@pytest.mark.parametrize(
    ("fault", "method", "within_s", "seed"),
    [("outage", None, 3, 0), ("hang", None, 3, 0), ("slow_down", None, 3, 0)]
    + [("outage", "PUT", 4.6, seed) for seed in (0, 8, 11)],
)
@virtual
async def test_a_fleet_returns_to_head_at_its_usual_pace_and_then_to_the_mirror(fault, method, within_s, seed):
    """A scale model of 10,000 checkouts, whose machines may poll `head` every 2 s."""
    scaled = Tuning(
        census_period_s=10, least_polls_per_s=20, most_polls_per_s=20, polls_per_machine=0, mirror_checks_per_s=6
    )
    with World(seed, scaled) as world:
        owner, _ = await founder(world, follow=False)
        readers = await fleet(world, 40)
        await asyncio.sleep(8)
        lost, began = world.bucket.inject(fault, method, EXPRESS), true_time()
        assert await visible_s(owner, readers) < within_s
        await asyncio.sleep(4)
        polls = [sent.time for sent in world.bucket.requests if sent[2:4] == ("GET", "head") and sent.time > began]
        assert max(bisect_left(polls, time + 1) - place for place, time in enumerate(polls)) < 2 * 20

        world.bucket.heal(lost)
        await asyncio.sleep(12)
        of_head, of_mirror = await polls_per_s(world, 7)  # in which each has one turn to check it
        assert of_head < 9 and of_mirror > 0.85 * 20 * scaled.mirror_budget_factor


@virtual
async def test_a_machine_that_cannot_reach_the_mirror_follows_head_and_others_copy_its_rounds():
    with World() as world:
        owner, _ = await founder(world, follow=False)
        world.bucket.inject("hang", prefix=EXPRESS, client="m0")
        cut_off, *others = await fleet(world, 12)
        reader = await watcher(world, "reader", checks=False)
        await asyncio.sleep(20)
        of_head, of_mirror = await polls_per_s(world, 10, "m0")
        assert of_head == pytest.approx(1 / 0.3, rel=0.1) and of_mirror < 0.4
        assert await visible_s(owner, [cut_off]) < 0.4
        assert max([await visible_s(cut_off, [reader, *others]) for _ in range(5)]) < 0.8


@pytest.mark.parametrize("harm", ["wiped", "damaged", "put back"])
@virtual
async def test_followers_mend_a_mirror_with_no_write_to_the_store(harm):
    with World() as world:
        owner, mirror = await founder(world, follow=False)
        readers, old = await fleet(world, 3), mirror.objects[KEY]
        await visible_s(owner, readers)
        mirror.objects = {"wiped": {}, "damaged": {KEY: old._replace(body=b"junk")}, "put back": {KEY: old}}[harm]
        await asyncio.sleep(4)
        assert (await owner.run(owner.db.status())).mirror.state == "current"
        await require_mirror_polled(world, 3)


@virtual
async def test_a_follower_that_has_not_polled_since_its_check_does_not_take_the_mirror_for_behind():
    with World(tuning=Tuning(mirror_check_s=0.08)) as world:
        owner, _ = await founder(world, follow=False)
        await watcher(world, "slow", poll_interval=0.4)
        world.bucket.inject("latency", "GET", "head", client="slow", seconds=0.1)
        for number in range(80):
            await owner.run(owner.db.put("key", number))
            await asyncio.sleep(0.1)
        assert world.bucket.count("PUT", EXPRESS, "slow") == 0 < world.bucket.count("GET", EXPRESS, "slow")


@virtual
async def test_readers_that_may_not_write_use_the_mirror_and_seldom_try_to_mend_it():
    with World() as world:
        owner, mirror = await founder(world, follow=False)
        mirror.may_write = lambda client, _: client == "founder"
        readers = await fleet(world, 3)
        await require_mirror_polled(world, 3)
        mirror.objects.clear()
        assert await visible_s(owner, readers) < 1.1
        await asyncio.sleep(30)
        assert world.bucket.count("PUT", EXPRESS, "m0") == 1


@virtual
async def test_machines_spread_their_polls_over_the_copies():
    with World() as world:
        owner, _ = await founder(world, copies=3, follow=False)
        readers = await fleet(world, 15)
        assert max([await visible_s(owner, readers) for _ in range(5)]) < PACE_S + 0.08
        polls = [world.bucket.count("GET", f"{EXPRESS}head-{number}") for number in range(3)]
        assert min(polls) > sum(polls) / 10


@pytest.mark.parametrize("seed", range(2))
@virtual
async def test_a_far_follower_of_a_busy_log_returns_to_the_mirror(seed):
    with World(seed, Tuning(mirror_poll_s=0.25), VirtualBucket(seed, profile="s3")) as world:
        await founder(world, follow=False)

        async def keep_writing(node):
            while True:
                await node.db.add(node.name, 1)

        for node in await fleet(world, 5):
            node.spawn(keep_writing(node))
        world.bucket.distances_s["far"] = 0.25
        await watcher(world, "far", checks=False)
        outage = world.bucket.inject("internal", "GET", EXPRESS, client="far")
        await asyncio.sleep(4)
        world.bucket.heal(outage)
        await asyncio.sleep(10)
        of_head, of_mirror = await polls_per_s(world, 5, "far")
        assert of_head == 0 and of_mirror > 3


@virtual
async def test_a_slow_download_from_the_mirror_holds_up_no_read_or_write():
    with World() as world:
        await founder(world)
        [node] = await fleet(world, 1)
        slow = world.bucket.inject("drip_body", "GET", f"{EXPRESS}head", client=node.name, seconds=100)
        await asyncio.sleep(1)
        began_at = true_time()
        await node.run(node.db.sync())
        await node.run(node.db.put("k", 1))
        assert slow.fired and true_time() - began_at < 3


@virtual
async def test_polls_that_are_large_only_because_they_are_rare_do_not_keep_a_follower_from_the_mirror():
    with World(tuning=Tuning(quickest_poll_s=2.7, inline_recent_s=7, upkeep_check_s=1e6)) as world:
        owner, _ = await founder(world, follow=False)
        world.bucket.downlinks["laptop"] = Downlink(60_000)
        outage = world.bucket.inject("internal", "GET", EXPRESS, client="laptop")
        await watcher(world, "laptop")
        for number in range(250):
            if number == 100:
                world.bucket.heal(outage)
                world.bucket.requests.clear()
            await owner.run(owner.db.put("key", world.bucket.random.randbytes(2400).hex()))
            await asyncio.sleep(0.1)
        assert world.bucket.count("GET", EXPRESS, "laptop") > 50


class SharedLink(Downlink):
    """Replies take turns, and one that is given up carries no more."""

    async def carry(self, size, traffic):
        for start in range(0, size, 2000):
            await super().carry(min(2000, size - start), traffic)


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_a_follower_whose_poll_of_the_mirror_is_cut_off_by_a_peak_downloads_that_once(seed):
    with World(seed, Tuning(upkeep_check_s=1e6, attachment_bytes=1 << 20, hefty_bytes=1 << 20)) as world:
        owner, _ = await founder(world, follow=False)
        world.bucket.distances_s["far"], world.bucket.downlinks["far"] = 0.2, (link := SharedLink(40_000))
        far = await watcher(world, "far")
        await asyncio.sleep(6)
        before = link.carried_bytes
        for _ in range(10):
            saved = await owner.run(owner.db.put("key", world.bucket.random.randbytes(20_000).hex()))
            await asyncio.sleep(0.05)
        await asyncio.sleep(30)
        assert far.db.position.commit == saved.commit and link.carried_bytes - before < 1.4 * 10 * 21_000
