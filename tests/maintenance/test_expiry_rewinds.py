"""What a rewind puts back counts from the rewind, whenever its rule comes. Other rules' records go in their time."""

import asyncio

import pytest
from support.expiry import keys_of, set_keeps
from support.upkeep import ON_REQUEST, bulk_import, head_of

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("before", [{}, {"typo/": "100s"}, {"t/": "30d", "t/a/b": "forever"}])
@pytest.mark.parametrize("is_during", [True, False])
@virtual
async def test_a_rule_that_comes_during_or_after_a_rewind_counts_from_it(is_during, before):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await set_keeps(b, before)
        written = await a.db.put("t/a/b", 1)
        await a.db.delete("t/a/b")
        await asyncio.sleep(110)
        upload = world.bucket.inject("hold", "PUT", "lineages/", client="a", count=1)
        rewinding = a.spawn(a.db.rewind(written.commit))
        await upload.reached()
        if is_during:
            await set_keeps(b, {"t/a/": "100s"}, prune=True)
        upload.release()
        await rewinding
        await set_keeps(b, {"t/a/": "100s"}, prune=True)
        for left in ["t/a/b"], []:
            await asyncio.sleep(55)
            await b.db.gc()
            assert await keys_of(b.db) == left


@pytest.mark.parametrize(("rewound", "other"), [("t/releases/", "t/"), ("t/", "t/releases/"), ("u/", "t/")])
@virtual
async def test_a_rewind_under_one_rule_does_not_delay_another(rewound, other):
    with World(tuning=ON_REQUEST) as world:
        db = (node := await world.start("a", follow=False)).db
        await set_keeps(node, {"t/": "100s", "t/releases/": "100s"})
        for key in rewound + "1", other + "2", rewound + "3":
            written = await db.put(key, 1)
        await asyncio.sleep(60)
        await db.commit(delete=[rewound + "1", rewound + "3"])
        await db.rewind(written.commit)
        await asyncio.sleep(60)
        await db.gc()
        assert await keys_of(db) == [rewound + "1", rewound + "3"]


@virtual
async def test_a_rewind_over_a_new_base_delays_only_what_it_puts_back():
    with World(tuning=ON_REQUEST) as world:
        db = (node := await world.start("a", follow=False)).db
        await set_keeps(node, {"t/": "100s"})
        for key in "t/untouched", "t/deleted", "t/replaced":
            written = await db.put(key, 1)
        await asyncio.sleep(60)
        await db.delete("t/deleted")
        await bulk_import(db, {"t/replaced": 2} | {f"u/{n}": n for n in range(300)})
        assert head_of(world).index.snapshots[-1].is_base
        await db.rewind(written.commit)
        await asyncio.sleep(60)
        await db.gc()
        assert await keys_of(db) == ["t/deleted", "t/replaced"]
