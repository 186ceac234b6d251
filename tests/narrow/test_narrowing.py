"""When a checkout is narrow, and what that costs. Time here is virtual."""

import asyncio

import pytest
from support.narrow_stores import OWN, SETTLING_S, TEAMS, busy_store, copy_round, is_on

from bucketlog.api.database import checkout_of
from bucketlog.cli.commands.doctor import _examine_traffic
from bucketlog.maintenance.census import MARKERS, Census, counted
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.polling import Polling
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.bucket import EXPRESS_URL


async def why_wide(node):
    held = (await node.run(node.db.status())).on_demand
    assert held.is_narrow == (held.why_wide is None)
    return held.why_wide


@pytest.mark.parametrize("teams", [1, 3])
@virtual
async def test_a_laptop_polls_each_of_its_sections_with_one_request_and_gets_a_fraction_of_the_log(teams):
    async with busy_store() as store:
        node = await store.laptop(keep=["flags/", *(f"teams/{n}/" for n in range(1, 1 + teams))])
        link, before, round = store.link(node), checkout_of(node.db).shown_position, copy_round(node)
        requests = store.bucket.count(client=node.name)
        await asyncio.sleep(20)
        log_bytes = checkout_of(node.db).shown_position.log_bytes - before.log_bytes
        assert log_bytes > 250_000 and link.carried_bytes < teams * log_bytes / 4
        assert 38 * teams <= store.bucket.count(client=node.name) - requests <= 48 * teams
        for number in range(1, 1 + teams):
            await store.require_right(node, f"teams/{number}/")
        assert copy_round(node) == round and await why_wide(node) is None


@pytest.mark.parametrize(
    ("channels", "keep", "reason"),
    [
        ("", [OWN], "the store has no channels"),
        (TEAMS, [], "it keeps no prefix"),
        (TEAMS, [OWN, "other/"], "no channel has all that it keeps and watches"),
        (TEAMS, [f"teams/{n}/" for n in range(9)], "its prefixes lie in more than 4 sections"),
        ('[channels.all]\nprefixes = ["teams/"]', [OWN], "its channel is too much of the log"),
    ],
)
@virtual
async def test_it_stays_wide_where_it_would_not_gain_and_says_why(channels, keep, reason):
    async with busy_store(channels) as store:
        node = await store.laptop(keep=keep, is_narrow=False)
        assert await why_wide(node) == reason
        assert not (node.machine.path / ".bucketlog/thin").exists()


@virtual
async def test_it_stays_wide_on_a_server_that_may_swap_twice():
    (bucket := VirtualBucket()).is_like_minio = True
    async with busy_store(bucket=bucket) as store:
        assert "Amazon S3" in await why_wide(await store.laptop(is_narrow=False))


@virtual
async def test_it_widens_once_its_channel_has_become_most_of_the_log():
    async with busy_store(narrow_window_s=3, hefty_bytes=1 << 20) as store:
        node, random = await store.laptop(), checkout_of(store.full.db).env.random
        for _ in range(24):
            await store.commit(put={f"{OWN}large": random.randbytes(25_000).hex()})
            await asyncio.sleep(0.2)
        assert not is_on(node)
        await store.require_right(node)


@pytest.mark.parametrize("call", ["transaction", "many keys", "scan", "jobs", "log"])
@virtual
async def test_what_needs_the_whole_log_widens_it_for_a_while(call):
    async with busy_store() as store:
        node = await store.laptop()
        db, shown = node.db, node.db.position.commit

        async def work():
            if call == "transaction":
                assert (await db.transact(lambda it: it.put(f"{OWN}x", 1))).commit <= (await db.get(f"{OWN}x")).commit
            elif call == "many keys":
                assert all(record.exists for record in await db.get_many(f"teams/{n}/3" for n in range(40)))
            else:
                await {"scan": lambda: db.scan("teams/"), "jobs": db.jobs.list, "log": lambda: db.log(limit=1)}[call]()

        await node.run(work())
        assert not is_on(node) and checkout_of(db).position.commit >= shown
        await asyncio.sleep(SETTLING_S)
        assert is_on(node)
        await store.require_right(node)


@virtual
async def test_it_is_wide_while_another_of_its_processes_holds_or_awaits_a_lease():
    async with busy_store() as store:
        node = await store.laptop()
        other, released = await store.second_process(node), asyncio.Event()

        async def hold(db):
            async with db.lease("deploy", wait=None):
                await released.wait()

        holding = store.full.spawn(hold(store.full.db))
        await asyncio.sleep(1)
        waiting = other.spawn(hold(other.db))
        for ends in holding.cancel, released.set:
            await asyncio.sleep(2)
            for _ in range(12):
                await asyncio.sleep(1)
                assert not is_on(node) and node.db.position.commit == checkout_of(node.db).position.commit
            ends()
        await waiting
        await asyncio.sleep(2 * SETTLING_S)
        assert is_on(node) and is_on(other)


@virtual
async def test_its_processes_share_their_polls_and_a_short_command_reads_only_the_section():
    async with busy_store() as store:
        node = await store.laptop()
        other, round = await store.second_process(node), copy_round(node)
        await asyncio.sleep(3)
        before = sum(store.bucket.count(client=each.name) for each in (node, other))
        await asyncio.sleep(10)
        assert sum(store.bucket.count(client=each.name) for each in (node, other)) - before <= 26
        saved = await store.commit(put={"flags/on": True})
        command = await store.second_process(node, follow=False, max_staleness=0)
        assert (await command.run(command.db.get("flags/on"))).version == saved.commit
        await command.run(command.db.close())
        assert store.bucket.count(client=command.name) <= 2 and copy_round(node) == round


@virtual
async def test_it_takes_its_machines_news_while_a_neighbour_follows_the_whole_log():
    async with busy_store() as store:
        store.world.machine("laptop").with_cache()
        node = await store.laptop()
        store.world.machine("full").beside(node.machine)
        neighbour = await store.world.start("full")
        await asyncio.sleep(10)
        assert await why_wide(node) == "another checkout on this machine follows the whole log"
        neighbour.crash()
        await asyncio.sleep(25)
        assert is_on(node)
        await store.require_right(node)


@virtual
async def test_a_peak_costs_few_more_requests_and_is_not_remembered_in_the_size_of_later_polls():
    async with busy_store() as store:
        node, random = await store.laptop(), checkout_of(store.full.db).env.random
        requests = store.bucket.count(client=node.name)
        for _ in range(4):
            await store.commit(put={f"teams/{n % 40}/p{n}": random.randbytes(100).hex() for n in range(80)})
        await asyncio.sleep(2)
        assert store.bucket.count(client=node.name) - requests <= 12
        link = store.link(node)
        await asyncio.sleep(3)
        assert link.carried_bytes < 6 * 2500


@virtual
async def test_a_refusal_of_one_section_does_not_waste_the_reads_of_the_others():
    async with busy_store() as store:
        node = await store.laptop(keep=["flags/", *(f"teams/{n}/" for n in range(1, 4))])
        refusals = store.bucket.inject("slow_down", "GET", names.HEAD, client=node.name, probability=0.5)
        requests, polls = store.bucket.count(client=node.name), 12
        for _ in range(polls):
            await node.run(node.db.sync())
        assert store.bucket.count(client=node.name) - requests < 2 * 2 * 3 * polls
        store.bucket.heal(refusals)
        assert is_on(node)
        await store.require_right(node, "teams/3/")


@virtual
async def test_an_idle_laptop_polls_often_enough_to_meet_no_gap():
    async with busy_store(idle_after_s=5) as store:
        node = await store.laptop()
        link, before = store.link(node), checkout_of(node.db).shown_position
        await asyncio.sleep(30)
        assert not checkout_of(node.db).health.is_awake
        assert link.carried_bytes < (checkout_of(node.db).shown_position.log_bytes - before.log_bytes) / 6


@virtual
async def test_the_census_counts_an_idle_laptops_polls():
    async with busy_store(idle_after_s=5, census_period_s=20) as store:
        node = await store.laptop()
        node.spawn(Census(checkout_of(node.db)).run())
        await asyncio.sleep(15)
        keys = [key for key in store.bucket.objects if key.startswith(MARKERS)]
        idle = [key for key in keys if key.split("-")[2].startswith("0000")]
        assert not checkout_of(node.db).health.is_awake and idle
        tuning = checkout_of(node.db).env.tuning
        assert 0.1 < counted(Polling(budget=0.01), idle, store.bucket.time(), tuning).shares < 0.5


@virtual
async def test_status_does_not_keep_it_wide():
    async with busy_store() as store:
        node = await store.laptop()
        assert await why_wide(node) is None
        await asyncio.sleep(1)
        assert is_on(node) and await why_wide(node) is None


@virtual
async def test_a_far_follower_does_not_download_the_sections_when_they_begin():
    async with busy_store("", sections_after_s=3, section_least_bytes=8000) as store:
        store.bucket.distances_s["laptop"] = 0.2
        node = await store.laptop(keep=["other/"], is_narrow=False)
        link, before = store.link(node), checkout_of(node.db).position.log_bytes
        await store.apply(TEAMS)
        await asyncio.sleep(9)
        await node.run(node.db.sync())
        sections_bytes = HeadBytes(store.bucket.read(names.HEAD)).header.sections_end
        log_bytes = checkout_of(node.db).position.log_bytes - before
        assert sections_bytes > 250_000 and link.carried_bytes - log_bytes < sections_bytes / 4


@pytest.mark.parametrize("has_mirror", [False, True])
@virtual
async def test_a_laptop_that_does_as_doctor_suggests_becomes_narrow(has_mirror):
    async with busy_store("") as store:
        if has_mirror:
            await store.call(store.full.db.set_mirror(EXPRESS_URL))
        node = await store.laptop(is_narrow=False)
        [finding] = await node.run(_examine_traffic(checkout_of(node.db)))
        table, prefixes, _ = finding.advice.split("`")[1::2]
        assert prefixes == 'prefixes = ["teams/*/", "flags/"]'
        await store.apply(f"{table}\n{prefixes}\n")
        await asyncio.sleep(2 * SETTLING_S)
        assert is_on(node) and not await store.call(_examine_traffic(checkout_of(store.full.db)))
