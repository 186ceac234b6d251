"""A narrow checkout reads single keys outside its channel by the recent keys. Time here is virtual."""

import asyncio

import pytest
from support.narrow_stores import OTHERS, busy_store, copy_round, is_on

from bucketlog import Unavailable
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual


async def require_right(store, node, key):
    record = await node.run(node.db.get(key))
    await store.call(store.full.db.sync())
    due = await store.call(store.full.db.get_at(key, record.commit))
    assert (record.value, record.version) == (due.value, due.version)
    return record


@pytest.mark.parametrize("age_s", [0, 12], ids=["in head", "in a segment"])
@virtual
async def test_it_reads_a_changed_a_deleted_an_untouched_and_an_absent_key_and_stays_narrow(age_s):
    async with busy_store(inline_max_bytes=60_000) as store:
        await store.commit(put={"other/deleted": 1, "other/untouched": 1})
        node = await store.laptop(max_staleness=0)
        for value in range(3):
            await store.commit(put={"other/changed": value}, delete=["other/deleted"])
        await asyncio.sleep(age_s)
        link, round = store.link(node), copy_round(node)
        keys = "changed", "deleted", "untouched", "absent"
        assert [(await require_right(store, node, f"other/{key}")).value for key in keys] == [2, None, 1, None]
        assert is_on(node) and copy_round(node) == round and link.carried_bytes < 60_000


@virtual
async def test_it_moves_to_a_newer_snapshot_once_the_hashes_no_longer_reach_its_own():
    async with busy_store(section_quiet_s=3) as store:
        node = await store.laptop()
        round = copy_round(node)
        for _ in range(5):
            await store.call(store.full.db.snapshot())
            await asyncio.sleep(4)
        for number in range(20):
            await require_right(store, node, f"{OTHERS}{number}")
        assert is_on(node) and round < copy_round(node) < checkout_of(node.db).shown_position.round


@virtual
async def test_a_later_read_takes_one_request_for_the_hashes_even_if_they_have_moved():
    async with busy_store(section_moved_s=0.1) as store:
        await store.commit(put={"other/k": 1})
        node = await store.laptop(max_staleness=None)
        await require_right(store, node, "other/k")
        await asyncio.sleep(30)
        await node.run(node.db.sync())
        before = store.bucket.count(client=node.name)
        await node.run(node.db.get("other/k"))
        assert store.bucket.count(client=node.name) == before + 1


@virtual
async def test_one_view_looks_up_many_keys_at_once():
    async with busy_store() as store:
        node = await store.laptop()
        keys = [f"other/{number}" for number in range(8)]
        for key in keys:
            await store.commit(put={key: 1})
        await node.run(node.db.sync())

        async def read():
            async with node.db.view() as view:
                await asyncio.gather(*(view.fetch(key) for key in keys))
                return [view.get(key).value for key in keys]

        assert await node.run(read()) == [1] * 8


@virtual
async def test_a_key_that_an_attachment_may_have_changed_takes_the_whole_log():
    async with busy_store() as store:
        node = await store.laptop(max_staleness=0)
        await store.commit(put={f"other/{number}": "x" * 800 for number in range(120)})
        await require_right(store, node, f"{OTHERS}1")
        assert is_on(node)
        assert (await require_right(store, node, "other/7")).exists and not is_on(node)


@virtual
async def test_a_key_is_not_called_unchanged_while_its_hashes_or_its_frame_cannot_be_read():
    async with busy_store(inline_max_bytes=60_000) as store:
        node = await store.laptop(timeout=3)
        await store.commit(put={"other/k": 1})
        await asyncio.sleep(12)
        for prefix in "head", "lineages/":
            fault = store.bucket.inject("missing", "GET", prefix, client=node.name)
            with pytest.raises(Unavailable):
                await node.run(node.db.get("other/k"))
            store.bucket.heal(fault)
            await asyncio.sleep(2)
        assert (await require_right(store, node, "other/k")).value == 1
