"""The first release's `recover` said only in `head` what it went on from, and left the older objects in the bucket."""

import pytest
from support.released_stores import released
from support.upkeep import records, recover

from bucketlog import Diverged
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual


async def values(world):
    return {key: value for key, (value, _) in (await records((await world.start("new")).db)).items()}


@pytest.mark.parametrize("is_rewound", [False, True])
@virtual
async def test_an_upgrade_names_them_so_a_later_recovery_need_discard_nothing(is_rewound):
    async with released(format="1-recovered") as (world, expected):
        node = await world.start("checkout", follow=False)
        await node.db.upgrade()
        commit = (await node.db.sync()).commit
        await node.db.upgrade()
        assert (await node.db.sync()).commit == commit
        if is_rewound:
            await node.db.put("undone", 1)
            await node.db.rewind(commit)
        world.bucket.delete("head")
        assert not (await recover(node)).effects
        assert await values(world) == expected


@virtual
async def test_without_that_note_nothing_proves_the_older_objects_to_be_of_this_history():
    async with released(format="1-recovered") as (world, expected):
        node = await world.start("checkout", follow=False)
        world.bucket.delete("head")
        with pytest.raises(Diverged, match=r"may have them all.*--discard"):
            await recover(node)
        await recover(node, discard=True)
        assert await values(world) == expected


@virtual
async def test_an_object_that_comes_back_after_the_upgrade_is_still_judged():
    async with released(format="1-recovered") as (world, _):
        node = await world.start("checkout", follow=False)
        oldest = min(filter(names.is_segment, world.bucket.keys()), key=names.round_of)
        stored = world.bucket.objects.pop(oldest)
        await node.db.upgrade()
        world.bucket.objects[oldest] = stored
        world.bucket.delete("head")
        with pytest.raises(Diverged, match="--discard"):
            await recover(node)
