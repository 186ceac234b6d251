"""A proxy's page, or a garbled read, passes for no object: not even one that a backup or a move does not decode."""

import asyncio

import pytest
from support.lost_heads import idle
from support.places import HOME, NEW, contents
from support.upkeep import ON_REQUEST, fill

from bucketlog import JoinRefused, Unfinished
from bucketlog.copies.backup import Copier
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


@virtual
async def test_a_backup_that_encrypts_its_earlier_history_again_does_not_store_a_page_in_its_place(world, monkeypatch):
    [a], copy = await idle(world, "a"), world.bucket.place(NEW)
    await a.db.put("k", 1)
    await a.db.snapshot()
    await a.db.backup(NEW)
    before = {key: copy.read(key) for key in copy.keys(names.LINEAGES) if "/parts/" in key}
    await a.db.put("k", 2)
    await a.db.snapshot()
    await a.db.gc(keep_history=0)
    survey = Copier.survey

    async def find_a_new_encryption(copier):  # the virtual bucket has none
        await survey(copier)
        copier._encryption = "AES256"

    monkeypatch.setattr(Copier, "survey", find_a_new_encryption)
    page = world.bucket.inject("html_200", "GET", when=before.__contains__, count=3)
    with pytest.raises(Unfinished, match="erased"):
        await a.db.backup(NEW)
    assert page.fired == 3 and before.items() <= contents(copy).items()


@pytest.mark.parametrize("fault", ["html_200", "short_body", "corrupt_body"])
@virtual
async def test_no_move_goes_over_a_history_that_a_rollback_cut_off_though_its_last_head_is_misread(world, fault):
    a, b = await idle(world, "a", "b")
    await b.db.put("first", 1)
    earlier = dict(world.bucket.objects)
    await a.db.move(NEW)
    await a.db.put("precious", 1)
    await a.db.move(HOME)
    await asyncio.sleep(5)
    world.bucket.objects = earlier
    await fill(b.db, 12)
    await b.db.snapshot()
    await b.db.gc(keep_history=0)
    before = set(world.bucket.place(NEW).keys(names.LINEAGES))
    misread = world.bucket.inject(fault, "GET", when=lambda key: "/heads/" in key, count=1)
    with pytest.raises(JoinRefused, match="may not be in this store's log"):
        await b.db.move(NEW)
    assert misread.fired and before == set(world.bucket.place(NEW).keys(names.LINEAGES))
