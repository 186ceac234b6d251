"""A narrow checkout polls its sections in the mirror, and trusts them by their short labels. Time here is virtual."""

import asyncio

import pytest
from support.mirror_world import KEY, polls_per_s
from support.narrow_stores import OWN, busy_store, copy_round, is_on

from bucketlog import Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.protocol.mirror_versions import label_places, short_label_in, split_label
from bucketlog.protocol.mirroring import folder_in
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.bucket import EXPRESS, EXPRESS_URL


async def with_mirror(store):
    await store.call(store.full.db.set_mirror(EXPRESS_URL))
    await asyncio.sleep(6)
    return store.bucket.place(folder_in(EXPRESS_URL, checkout_of(store.full.db).store_id))


@pytest.mark.parametrize("teams", [1, 2])
@virtual
async def test_it_takes_up_a_new_mirror_and_reads_only_its_sections_there(teams):
    async with busy_store() as store:
        node = await store.laptop(keep=[f"teams/{n}/" for n in range(1, 1 + teams)], max_staleness=2)
        round = copy_round(node)
        await with_mirror(store)
        of_head, of_mirror = await polls_per_s(store.world, 5, node.name)
        assert of_head == 0 and of_mirror > 4 * teams
        saved, began_at = await store.commit(put={f"{OWN}m": 1}), true_time()
        while not (await node.run(node.db.get(f"{OWN}m"))).exists:
            await asyncio.sleep(0.01)
        assert true_time() - began_at < 0.25 and node.db.position.commit >= saved.commit
        await node.run(node.db.add(f"{OWN}m", 1))
        await store.require_right(node)
        assert is_on(node) and copy_round(node) == round


@virtual
async def test_a_laptop_that_already_polls_the_mirror_becomes_narrow():
    async with busy_store() as store:
        await with_mirror(store)
        await store.laptop()


@virtual
async def test_it_yields_when_its_link_slows_but_regains_its_pace_if_that_is_only_distance(monkeypatch):
    monkeypatch.setattr("bucketlog.replica.poller._MIRROR_TRIPS", 10)
    async with busy_store(idle_after_s=1000) as store:
        node = await store.laptop()
        await with_mirror(store)
        store.bucket.distances_s["laptop"] = 0.2
        await asyncio.sleep(2)
        assert 0.5 < (await polls_per_s(store.world, 5, node.name))[1] < 1.5
        await asyncio.sleep(15)
        assert (await polls_per_s(store.world, 5, node.name))[1] > 3


@pytest.mark.parametrize("trouble", ["frozen", "unlabelled"])
@virtual
async def test_a_mirror_that_does_not_vouch_dates_nothing(trouble):
    async with busy_store() as store:
        node = await store.laptop(max_staleness=3, timeout=2)
        mirror = await with_mirror(store)
        store.bucket.inject("denied", "PUT", f"{EXPRESS}head")
        store.bucket.inject("outage", "GET", "head", client=node.name)
        await asyncio.sleep(0.5)
        await store.commit(put={f"{OWN}m": 1})
        for _ in range(8):
            if trouble == "unlabelled":
                mirror.write(KEY, store.bucket.read("head"))
            await asyncio.sleep(0.5)
        with pytest.raises(Unavailable):
            await node.run(node.db.get(f"{OWN}m"))
        store.bucket.heal()
        assert (await node.run(node.db.get(f"{OWN}m"))).exists and is_on(node)


@virtual
async def test_a_short_label_holds_only_before_its_own_section_and_under_its_token():
    async with busy_store() as store:
        mirror = await with_mirror(store)
        data, token = mirror.read(KEY), checkout_of(store.full.db).health.header.mirror.token
        (first, second, *_), label = label_places(data), split_label(data, token)[1]
        own = data[first.start : first.stop + 8]
        short = short_label_in(own, token)
        assert (short.ids, short.vouches_from, short.round, short.time) == (
            label.ids,
            label.vouches_from,
            label.round,
            label.time,
        )
        assert not short_label_in(own, b"other") and not short_label_in(data[first] + data[second.stop :], token)
        for at in range(len(own)):
            assert not short_label_in(own[:at] + bytes([own[at] ^ 1]) + own[at + 1 :], token)
            assert not short_label_in(own[:at], token)
